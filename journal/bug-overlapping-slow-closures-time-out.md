# Slow read-only closures that share a busy key can time out

State: open.

Found while [bounding the wait of writers](bug-read-only-closures-stall-writers.md) for the locks of R9. Ten closures per second read one changing list and one of 20 busy boards, work for 2 s, and read a new key.
In the latency model, where every run without locks conflicts, most of them exceed 10 s. In 0.5.0 they took no locks, and starved too.

**Cause.** Two runs without locks use 4 s, and the locked run waits for the writers behind other closures. Many locked runs then restart too.
The main reason is that a write leaves the queue when its request times out after 2 s, and passes the locks that were granted before it is sent again.

**Attempt.** An older priority lets more closures end, but delayed the removals from an access list by 6 s and more. Writers have precedence.

Two experiments in that test changed constants, with one run each:

| Change | Closures that ended | Timed out | Longest write |
|---|---|---|---|
| None | 46 | 143 | 2.9 s |
| A request timeout of 10 s, so that a waiting Prepare stays in the queue | 208 | 12 | 2.8 s |
| Locks after one conflict, if fewer than five runs fit before the deadline | 98 | 114 | 3.7 s |
| Both | 259 | 1 | 2.6 s |

Neither was kept. They do not end all closures, and a rule for the first must keep only the Prepares behind a lease, since the timeout also sheds the queue of an overloaded key.

**Test.** `TestOverlappingLockedRunsDelayAWriteForOneRun`.
