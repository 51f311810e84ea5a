# A worker reused blobs whose fsync had failed

Found by an independent test of 0.5.0, by reading. It was not seen on a real disk.

**Cause.** After an error the worker reopened its file, and skipped the blobs that the file listed. Linux serves those from its cache
although it will not write them again. The worker could thus acknowledge a version that a power cut would damage.

**Fix.** The write after an error goes to a new file, which replaces the old one. For an error in an earlier process, every node
discards the cached pages of its database before it verifies them.

**Cost.** After an error, a worker needs space for a second copy of its state. A start reads the database from the disk.

**Test.** `write_after_an_error_reuses_no_stored_blob`, and `database_is_verified_on_the_device_although_its_pages_are_cached`, which
counts reads from the block device. No test has a failing device.
