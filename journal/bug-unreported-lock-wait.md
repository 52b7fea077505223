# An unreported wait leaves a deadlock to a timeout

State: fixed.

Found by a model running `TestConflictsNeedNoTimeout` with other seeds than its own. With seeds 8, 19 and 22 of 24, calls waited for locks until their deadline. 0.5.0 (398f0573) fails with the same seeds.

**Cause.** A writer yields (Q2), or sends an inherited priority (Q8), only for a Prepare that has reported a wait for an older transaction. A Prepare reports when its task runs.
But `reviewLocks` and `markOvertakenLocks` also search for a lock's predecessor, and a lock that had one was not woken. Seed 87 had this cycle:

1. The Prepare of Y waits on `key5` for a younger holder, and reports no wait for an older transaction.
2. The older closure R gets a reservation of `key5`.
3. The holder ends. R's lock becomes the predecessor of Y's, whose Prepare is not woken.
4. R waits on `key0` for a guard of Y, and wounds it. Y has only one of the two reports, so it does not yield.

**Effect.** Only a delay, until the reservation's lease (Q4) or a timeout of Q7 ends the cycle. Both follow the commit latency.
With the default timeouts, the test's load has no failed call in 48 seeds of 6,000 transactions, and the delay does not show in its latencies. It was not measured on real processes.

| Default timeouts, simulated | Mean p99 | Maximum | Expired leases | Aborted holders |
|---|---|---|---|---|
| 0.5.0 | 46.8 ms | 69 ms | 63 | 0 |
| With the fix | 46.9 ms | 69 ms | 72 | 0 |

**Fix.** `findPredecessor` wakes a queued Prepare that gets a predecessor, unless it has already reported a wait for an older transaction. The test's load then passes with seeds 1 to 150.

**Failed attempt.** Waking it only in `reviewLocks` fixed the three seeds, but 47 and 87 of 96 still deadlocked in the same state.

**Safety.** The change only runs a waiting task once more, as any of its timers may. That run makes the same checks (C3), and sends an existing report. No message or stored format changes.
The predecessor is cached, so the run does not wake itself again. A Prepare that has reported such a wait is not woken, so long queues cost no more.

**Tests.** `TestConflictsNeedNoTimeout` runs seeds 1, 8, 19, 22, 47 and 87, with unchanged limits. All but the first fail without the fix, as does
"a waiter learns of an older reservation that arrives later" in `TestPrepareLocks`. The mutation is `Q2.laterPredecessor`.

Later changes to the locks shifted the schedules, and those seeds no longer detected the mutation. Of seeds 0 to 199, all pass with the fix and 38 fail without it, so the test also runs 5, 14, 15 and 18.
