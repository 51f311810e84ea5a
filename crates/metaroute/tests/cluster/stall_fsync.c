// A library for LD_PRELOAD. An fsync blocks while the path of its file contains the target of the link $FSYNC_STALL_LINK.

#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_stalled(int descriptor) {
    char link[32], pattern[PATH_MAX] = "", path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(getenv("FSYNC_STALL_LINK"), pattern, PATH_MAX - 1) > 0 && readlink(link, path, PATH_MAX - 1) > 0 &&
           strstr(path, pattern);
}

static int sync_after_stall(long syscall_number, int descriptor) {
    while (is_stalled(descriptor)) {
        usleep(100000);
    }
    return syscall(syscall_number, descriptor);
}

int fsync(int descriptor) { return sync_after_stall(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_after_stall(SYS_fdatasync, descriptor); }
