# Large commits that wait for a lock hold the budget that its holder needs

State: fixed.

Found by a model testing the flow control; 0.5.0 has it too. One client ran a closure of 2 s that writes 100 KB to a key, and put 1 MB in that key 20 times per second. Each closure failed with `ErrConflict` after 10 s.
Commits of 100 KB to other keys had a p95 of 4.7 s, and at 30 puts per second some were refused. With the puts on another client, 7 of 7 closures committed, and that p95 was 0.25 s.

**Cause.** A commit kept its share of the client's budget for large commits while its Prepare waited for a lock. The closure's commit, which would release the lock, waited for that budget until its lease expired. A coordinator's budget for large calls had the same fault.

**Fix.** A commit releases its share when a shard reports a lock wait, and its duration does not lower the budget. A coordinator then counts it as parked, if those calls hold less than half of its memory budget.
All 20 closures of three runs committed, and the other keys had a p95 of 76, 696 and 113 ms. The holder's commit does not pass the budget, since that would leave the uploads of many closures unbounded.

**Cost.** The further attempts of a commit that has waited for a lock are outside the client's budget. Beyond half of a coordinator's memory budget, waiters keep their shares.

**Test.** `TestLargeCommitsThatWaitForALockDoNotDelayOthers`, `TestCommitThatWaitsForALockHoldsNoLargeShare` and `TestReproduction/limits/lock-waiters-hold-large-commit-budget`.
