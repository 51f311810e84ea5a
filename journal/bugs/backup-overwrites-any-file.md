# A backup replaced the admin token

Found by an independent test of operations. `cluster backup --out credentials/admin.token` succeeded. So did a path that
named `cluster.toml` or a node's database.

**Cause.** `--out` replaced any regular file.

**Fix.** It replaces only an empty file or a backup, which it recognizes by the keys in the file. A copy of a controller's
database is not a backup. The other output options already check what they replace; reports still replace any `.md` file.

**Cost.** A backup that is too damaged to open must be removed before its path is used again.

**Test.** `backup_replaces_only_an_earlier_backup`. `the_backups_of_earlier_releases_are_restored` replaces older backups.
