# Verify waited forever for a paused controller

Found by an independent test of 0.5.0. The editor was still locked after 220 s. The link to another controller opened an
editor without the draft, and gave no notice.

**Cause.** A streamed request had no timeout. Each controller is another origin, with its own storage.

**Fix.** An attempt ends after 15 s of silence, since a running controller sends progress every 100 ms, and is repeated
for up to 90 s. The links open a new tab, and the notice says that the draft stays in this one.

**Test.** In `crates/api/web/test/drafts.test.js`: "a silent controller times out, and the draft is said to stay in its
tab".
