# The web page refused a draft after a compile error was corrected

Found by an independent check of the web page's changes, before their release.

**Symptom.** Roll out reported a typing error. After the correction, it said "An earlier rollout of this draft reached the cluster late".
If an outage hid the compile error, the page said that the cluster had no record of the rollout.

**Cause.** The draft kept its request ID until it saw a verdict. The cluster stores a compile error under that ID too, and returns it as
`bad_input`, as it does for an unknown ID.

**Fix.** After an error, the page asks for the stored outcome, and releases the ID if that is a refusal. Releasing it after any refusal
was rejected, because an earlier attempt with an ID that the cluster has not stored may still arrive.

**Cost.** One more read after a rollout that ends in an error.

**Test.** "a draft that did not compile can be corrected" in `crates/api/web/test/drafts.test.js`.
