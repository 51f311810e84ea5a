# An unedited old version got the verdict of the newest

Found by an independent test of 0.5.0. Verify showed a green "passed", although a rollback to that version was refused.

**Cause.** The page submitted the old text with its own version as the base. The merge of no edit is the newest version.

**Fix.** The page says that there is no edit, and names Roll back. It does the same if a version is committed while an
unedited draft is verified. Verifying the old text as a rollback was not chosen: one keystroke would change what the
button judges.

**Test.** In `crates/api/web/test/drafts.test.js`: "an unedited old version does not get the verdict of the newest".
