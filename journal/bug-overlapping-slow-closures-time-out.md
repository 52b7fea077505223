# Slow read-only closures that share a busy key can time out

State: open.

Found while [bounding the wait of writers](bug-read-only-closures-stall-writers.md) for the locks of R9. Ten closures per second read one changing list and one of 20 busy boards, work for 2 s, and read a new key.
In the latency model, where every run without locks conflicts, most of them exceed 10 s. In 0.5.0 they took no locks, and starved too.

**Cause.** Two runs without locks use 4 s, and the locked run waits for the writers behind other closures. Many locked runs then restart too.
The probable reason is that a write leaves the queue when its request times out after 2 s, and passes the locks that were granted before it is sent again.

**Attempt.** An older priority lets more closures end, but delayed the removals from an access list by 6 s and more. Writers have precedence.
Not tried: keeping a Prepare in the queue beyond the request timeout while it waits only for a lease.

**Test.** `TestOverlappingLockedRunsDelayAWriteForOneRun`.
