// A library for LD_PRELOAD. It delays each fsync by one millisecond for each byte of the file $FSYNC_DELAY_PATH.

#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_after_delay(long syscall_number, int descriptor) {
    const char *path = getenv("FSYNC_DELAY_PATH");
    struct stat status;
    if (path && stat(path, &status) == 0) {
        fputs("delaying an fsync\n", stderr);
        usleep(1000 * status.st_size);
    }
    return syscall(syscall_number, descriptor);
}

int fsync(int descriptor) { return sync_after_delay(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_after_delay(SYS_fdatasync, descriptor); }
