# Confirmations queued while a controller was down

Found by an independent check of the previous fix. With one controller down, a round trip of 150 ms and four verdicts a
second, the slowest took 15 s instead of 2.5 s.

**Cause.** `witness_on_majority` holds a lock during its requests, and each caller had only its own position witnessed.

**Fix.** Each round witnesses the newest applied entry, which covers every caller that waits.

**Test.** `one_round_of_witness_requests_covers_all_applied_entries`, which failed without the fix.

**Cost.** The slowest verdict of that run now takes 5.4 s, on a busy machine.
