# Read-only closures stalled the writers of a shared key for several runs

State: fixed.

Found by a model reviewing [R9](bounded-reads.md), before its release. Ten closures per second read one member list and one of 20 busy boards, and worked for 2 s. Writes of the list waited for up to 9 s, and some timed out.

**Causes.** The locks had the priority of the call's start, which was two to five runs old, so each new locked run overtook the waiting writers.
A run also held the list while it waited for a board, whose writer waited for another run. Those waits formed chains.

**Fix.**

- The priority is that of the locked run's start, less a margin for commits in flight: 2 s minus the run time, and at least 0.1 s. A further run keeps it only if both fit into the longest lease.
- A first read that holds a lock, and has waited for another for 0.75 s or a quarter of a run, releases all and asks again.
- The agent [limits the lease](bug-reserving-read-starves-writers.md) of a reader that passes a waiting write. That needs no agreement of clocks.

**What failed.** With only the new priority, writes still waited for 7.7 s on real processes, and with a lease that counts from its request for 5.2 s. A fixed margin of 0.25 s cost `TestWideClosureEndsUnderLoss` a seventh run.

**Safety.** Locks affect only progress. A repeated first read discards states that the closure has not seen, as after a snapshot that is too old.

**Cost.** [Many such closures time out](bug-overlapping-slow-closures-time-out.md). A later read of a run can still pass a write that began after that run.

**Test.** `TestOverlappingLockedRunsDelayAWriteForOneRun`, with the mutations `R9.priority` and `R9.lockWait`.
