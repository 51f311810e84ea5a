# Five labels of the web page were false

Found by an independent test of 0.5.0. A merged rollback was "the restored source". A truncated diff's heading counted
only the lines shown. "under a minute ago" never changed. Reversals began "It undoes It undoes". A conflict said to run
`pull`.

**Cause.** The page ignored `merge_base_version` and the diff's totals, computed an age once, and did not allow for the
wording of the server's texts.

**Fix.** It uses those fields, says "at least" for a truncated file among several, refreshes ages with each poll, and
names "Merge into the draft".

**Test.** In `crates/api/web/test/drafts.test.js`: "a merged rollback is not called the restored source"; "the heading
of a truncated diff counts every line"; "the age of a verdict follows the clock"; "a reversal is introduced once"; "a
conflict names the button that resolves it".
