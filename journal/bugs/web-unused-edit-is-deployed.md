# An edit with no effect was reported as deployed

Found by an independent test of 0.5.0. A colleague removed the use of a list that the draft had edited. After "Keep
mine", the rollout was deployed.

**Cause.** The server refuses an unused edit only of a file that the newest version has. The command line checks the
rest itself, and the page did not.

**Fix.** `/v1/check` lists `unused_files`, and the page refuses a draft that adds one. The editor cannot delete a file,
so an emptied one is left out. The server still accepts extra files from other clients.

**Test.** In `crates/api/web/test/drafts.test.js`: "an edit of a file that the merged policy does not use is refused".
