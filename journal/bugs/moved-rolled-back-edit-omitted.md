# A rollout omitted a rolled-back edit whose line had moved

Found by an independent test of the merge fixes after 0.5.0. An author deployed a new prefix, which was rolled back.
They then sorted the list and deployed another edit. The verdict was `deployed`, without the prefix. 0.5.0 refused it.

**Cause.** `describe_rolled_back_edits` ignores what the author has undone since. A moved line is both removed and
added, so it counted as undone.

**Fix.** Moves do not count as undone.

**Test.** `a_rolled_back_edit_is_refused_after_its_line_moved`.
