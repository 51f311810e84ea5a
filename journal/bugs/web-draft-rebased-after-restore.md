# After a restore, a web draft removed a colleague's edit

Found by an independent test of the clients and connectors.

**Symptom.** A restore discarded the draft's base. After the next sign-in, the page called the newest version its base, and
Roll out deployed the old text without a colleague's later filter.

**Cause.** `decodeEdit` fell back to the newest version when the history lacked the base.

**Fix.** The stored draft has the number and the source hash of its base. The page checks both after each new version, and before each
attempt of a request that names the base. It keeps the edited files, names the discarded base, and refuses the draft.

**Cost.** One more read for each Verify, Roll out, merge and lookup of a draft. The author repeats the edit.

**Test.** "a base that a restore discarded is refused, before and after a reload" in `crates/api/web/test/drafts.test.js`.
