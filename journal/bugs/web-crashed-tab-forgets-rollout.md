# A tab that crashed forgot its rollout

Found by an independent test of the clients and connectors. After a crash during a rollout, the reloaded page showed no
outcome and kept the old base. An edit that removed the new rule then merged, and the rule stayed.

**Cause.** Each progress update restarted the timer that saves the draft, so only `beforeunload` stored the request ID.
A crash has no such event.

**Fix.** The draft is saved before a rollout is sent, and no update postpones the timer. The cost is one save a second
while somebody types.

**Test.** "the request ID is stored before the rollout is sent" in `editor.test.js`, which failed without the fix.
