# An unconfirmed web rollout kept a rule that its author removed

Found by an independent test of the clients and connectors.

**Symptom.** The page's controller was down for 90 s during Roll out, and the rollout committed. The draft kept its old base. The
author replaced the new rule, and the merge deployed both rules.

**Cause.** After its last retry, the page unlocked the draft and forgot the request ID.

**Fix.** The draft stays locked while the page polls for the verdict, also after a reload or a new sign-in. Resending without a limit was
rejected, because it could deploy long after the author has left. An ID that the cluster does not know may still arrive late, so the
draft keeps the ID until it sees a verdict or a stored refusal. The cluster then accepts only one of the two rollouts.

**Cost.** The draft cannot be edited until its controller answers again.

**Test.** "an unconfirmed rollout becomes the base" and the two tests after it in `crates/api/web/test/drafts.test.js`.
