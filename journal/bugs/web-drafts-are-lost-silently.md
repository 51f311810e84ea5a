# Drafts were lost or replaced without a notice

Found by an independent test of 0.5.0. Over the storage quota, a reload restored an older draft. An unedited old version
became the newest on reload. Keys typed during Verify were dropped. A revoked token hid the draft. A merge could not be
undone after a reload or another deployment.

**Cause.** A failed write left the previous one in place, and the stored draft lacked an unedited base and the state
before a merge. Verify locked the editor like a rollout.

**Fix.** A marker replaces a draft that does not fit, and the page reports the loss. The base and the state before a
merge are stored. An edit cancels Verify. The sign-in page says how the draft returns.

**Test.** In `crates/api/web/test/drafts.test.js`: "a draft over the storage quota is not replaced by an older one"; "an
unedited old version survives a reload"; "typing during Verify edits the draft and cancels the request"; "a revoked
token's draft is announced, and returns with its name"; "a merge can be undone after another deployment and a reload".
