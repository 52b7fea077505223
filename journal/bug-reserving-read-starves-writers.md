# A repeated reserving read blocked all writes of a key

State: fixed.

Found by a model reviewing `reserve_duration_ms`, before its release. A token that could only read repeated one read every 2 s, with one ID and a duration of 5 s. No write of the key succeeded, and 41 timed out.

**Cause.** Such a read had the priority of its ID's time, without a bound. Each repetition was older than every waiting write, and began a new lease. It needed no right to write.

**Fix.**

- If a one-shot read or a read-only closure is granted a lock while a conflicting write waits for another lease, its lease ends with that one. So renewals and overlapping readers cannot extend the wait.
- The priority of a read with a duration is at most 5 s old, so a waiting closure also becomes the oldest.
- A coordinator ignores the duration of a credential without a write prefix. All 88 writes of the script then succeeded.

**Safety.** Locks affect only progress: the commit still has its conditions.

**Cost.** A lock that passes a waiting write can end early, and cost its caller a run. A credential with any write prefix can still delay the writes of a key that it only reads by one lease, as a Go closure can.
A write that has waited for 2 s is sent again. A lock that arrives in that gap does not see it, and has a whole lease.

**Tests.** `TestRepeatedReservingReadDelaysAWriteForOneLease` (mutation `Q4.leaseEnd`), `TestReservationOfAnOldIDHasABoundedPriority` and `TestCoordinatorActsWithTheRightsOfItsCaller`.
