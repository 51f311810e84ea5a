# Merging a draft with a syntax error dropped a colleague's edits

Found by an independent test of 0.5.0. The draft had an unclosed bracket. "Keep mine" then dropped every edit of that
file by a colleague, and the next rollout removed his filter.

**Cause.** A file that does not parse is one conflict, and `/v1/merge` offered either side of it like any other.

**Fix.** `/v1/merge` refuses, and asks to fix the syntax error. For the other conflicts of a whole file, the page says
that either choice drops every edit of the other side.

**Test.** In `crates/api/web/test/drafts.test.js`: "a draft with a syntax error is not merged".
