# A new cluster replaced the credentials of an existing one

Found while looking for the cause of [backup-overwrites-any-file](backup-overwrites-any-file.md) elsewhere. In a directory whose
`cluster.toml` was missing, `cluster init` and `cluster up` replaced `ca.key` and `admin.token`.

**Cause.** Only `cluster.toml` marked the directory as used.

**Fix.** So does `admin.token`, which is now the last credential to be written.

**Cost.** After a creation that fails between those two files, `credentials/` must be removed.

**Test.** `init_keeps_the_credentials_of_a_cluster_whose_configuration_is_missing`.
