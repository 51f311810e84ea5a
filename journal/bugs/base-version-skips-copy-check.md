# Any `pull --base-version` skipped the check for a copied policy

Suspected by an independent check of the merges. An author copied a colleague's files, removed an entry, and pulled with the version
of an earlier draft as the base. The pull restored the entry and did not say so.

**Cause.** The flag answers two questions: whether the files had a draft's edit, and whether a possible copy may be merged. Any value
counted as an answer to the second.

**Fix.** A version later than the one that the message about the copy names no longer skips the check. That message also lists the
flags to repeat.

**Test.** `the_base_version_of_a_draft_does_not_confirm_a_copied_policy`.
