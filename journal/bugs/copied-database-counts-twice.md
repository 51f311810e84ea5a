# A restore counted one controller's database twice

Found by an independent check of the storage fixes, by reading. A copy of a database of 0.5.0, saved in another controller's data
directory as `controller.copy.redb`, formed a quorum with its original. The restore then deployed a version that may have been refused.

**Cause.** Any file named `controller.*.redb` counted as the database of its directory's controller.

**Fix.** Only `controller.redb` does. A copy under that name still counted twice, so databases with the same bytes now count as one.

**Limit.** A database does not name its controller, so a copy counts again once a controller has run on it or on its original.
Shared process IDs were rejected as a sign of a copy: a copy of a database of 0.5.0 has none, and a controller that runs on a copy
can acknowledge later entries, so ignoring it could discard a confirmed version. Storing the controller's ID does not help either,
because the controller that first opens a database of 0.5.0 would store its own.

**Cost.** Restoring a `controller.before-restore-TIME.redb` of 0.5.0 may need `--committed-version`. A restore compares the
databases up to their first difference.

**Test.** `a_copy_in_the_directory_of_another_controller_is_no_second_database`.
`a_copy_that_another_controller_has_opened_is_no_second_database` is the expected failure.
