# `pull --base-version` after a restore gave no advice

- **Found by** an independent check of the restore fixes.
- **Symptom.** In a directory of a discarded version, it said only "version 2 is not in the history", for any `--base-version`.
- **Cause.** The option suppressed the advice to pull into a new directory.
- **Fix.** Only a selected version suppresses it.
- **Cost.** The error for an unknown `--base-version` also has that conditional advice.
- **Test.** `pull_into_a_directory_of_a_discarded_version_advises_a_new_directory` in `tests/cluster/disaster_recovery.rs`.
