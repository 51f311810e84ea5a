# A read-only pulled directory could not be deployed

Found by an independent test of pulled directories.

**Symptom.** `rollout` exited with 2 in a directory without write access. 0.5.0 deployed it.

**Cause.** Every rollout had to rewrite the record.

**Fix.** The rollout proceeds if that write fails for permissions or a read-only file system. The leader already treats an
unlisted rollout as a possible base. A draft still fails, because only the record relates it to the directory.

**Cost.** A later rollout from that directory is refused as ambiguous if its result depends on the first.

**Test.** `a_read_only_directory_deploys_and_drops_no_later_removal` in `crates/metaroute/tests/cluster/checkouts/`.
