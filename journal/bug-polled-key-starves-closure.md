# A slow closure never ends while its session polls a busy key

State: fixed.

Found by a model testing [an earlier fix](bug-closure-read-goes-backward.md). A read-only closure read a list twice, 500 ms apart. Another client wrote it 50 times per second, and another goroutine
read it in the closure's session. 30 of 30 closures timed out. Release 1217076 ended them, with a state older than the session had seen.
A closure over ten pages of the list, at 50 ms each, starves alike beside an access check on it. The model that found this judged it worse than the wrong answer.

**Cause.** The second read must equal the first, to be a snapshot, and include what the session has seen, not to go backward. If the key changes in every run, both cannot hold.

**Fix.** A call that has seen a newer state must either restart the run or return after it. After one such restart it returns after the run (R7). Reads follow a call from its return, as before,
so the wait cannot cause a wrong answer. A read now logs its newest write instead of its snapshot, so reads of unchanged keys neither wait nor cause checks.

On real processes 0 of 30 closures failed in both cases, and the slowest took 1.03 s. The scripts of the four earlier bugs still pass.

**Cost.** The session's calls on those keys wait for up to one run: the slowest poll took 473 ms. Other sessions do not wait.

**Rejected.** Following only the calls with the closure's context let reads go backward. Locking the key would delay every client's writes.
Logging fields and values cannot end the first case, where the values differ. It would also let a closure read the old list after an access check had returned a new card.

**Limit.** Calls that cannot wait for a run [still starve it](bug-short-poll-starves-closure.md).

**Tests.** `TestClosureEndsWhileItsSessionPollsABusyKey` failed before, for reads, commits, closures and merged tokens. `TestDelayedCallReturnsBeforeItsDeadline`.
