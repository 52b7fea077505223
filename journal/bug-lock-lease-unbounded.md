# A lease had no upper bound

State: fixed.

Found by a model checking histories. After a client had ended with hundreds of commits in progress, one abandoned reservation blocked its key for 14 to over 100 s.

**Cause.** A lease is 16 mean commit latencies, and doubles with each restart. Late outcomes of orphans and outages raise that mean. Only the time that the closure adds had a limit.

**Fix.** The part from the latency is at most the orphan timeout, and the whole lease at most 5 s. The samples stay as they are, since slow commits must still extend the blocker timeout,
and the orphan timeout bounds that. The write in the original case waits 1.0 s. The fix has no measured cost.

**Test.** `TestReservations`, "the lease is limited after slow commits".
