# `pull --base-version` ignored an earlier rollout

Found by an independent test of pulled directories.

**Symptom.** A draft was deployed as version 2, copied over the root file, and deployed again as version 3. `pull
--base-version 2` merged from version 1, and restored a removed rule.

**Cause.** The leader returned, and the record kept, only the newest rollout of each draft or copy. For any other version,
the client used the recorded base.

**Fix.** `POST /v1/pull` takes `base_version` and returns that base, or 400 if the version is newer than the recorded base
and is no known rollout of the directory. The record keeps 16 earlier rollouts of each draft; the first fix lacked that, and
refused version 2.

**Cost.** One optional API field.

**Test.** `a_base_version_selects_an_earlier_rollout_of_a_draft` in `crates/metaroute/tests/cluster/checkouts/`.
