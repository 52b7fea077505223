# Review of the capacity reservations (C14)

State: nine faults fixed; four limits remain.

A model that had not written c06a2b86 read it for changed outcomes and error classes, starvation and leaked capacity. The faults come from reading, and each has a unit test.

**No outcome changes.** A commit waits only between attempts, when each earlier one is retracted or aborted. A delegated attempt is revoked before its refusal is examined.
A release names an attempt that has no Prepare and keeps the locks, so an older node treats it as an empty retraction. The outcome of a caller-supplied ID precedes the refusal.

| Fault | Fix | Test |
|---|---|---|
| A generated ID could move to another home shard between its reservation and its Prepares, since that choice follows congestion. The capacity stayed reserved for 1 s, and the Prepares had none. | The first reservation fixes the ID. | `TestGrantedAttemptHasTheReservedIDAndTheLatencyOfItsSlowestNode` |
| After an upload of over 1 s, a later stage (Q10) or a change of leader, a granted Prepare counted as new, and waiting callers always passed it. | A granted attempt clears `can_reserve`. | The same |
| So did the repeated Prepares of V4 and C13, which discarded a finished round. | They clear it too. | `TestRepeatedLargePrepareNeedsNoReservation` |
| A call that was cancelled while it waited reported `ErrOverloaded`, and not its cancellation. A reservation that the agent refused as overloaded was repeated until the deadline. | The wait clears the failure, and follows each such refusal. | `TestCancelledWaitForCapacityReportsTheCancellation` |
| A denied reservation made the outcome of a caller-supplied ID unknown, where a denied Begin is a refusal. | It is a refusal. | `TestDeniedReservationIsARefusal` |
| A transaction needs capacity on all its nodes at once, so those with few nodes could starve one with many. | The oldest refused one may exceed the capacity after 1 s. | `TestOldestRefusedTransactionGetsCapacityAfterADelay` |
| Each refusal counted as the highest load of its node, and so shrank the client's window for small calls. | The queue's refusals do not count. | `TestRefusalByTheBulkQueueDelaysNoSmallRequests` |
| Releases displaced the outcomes in the writer's log of 8,192 Resolves (G12). | They are not logged. | `TestCancelledWaitForCapacityReportsTheCancellation` |
| Reservations of 0 bytes had no bound, and each request searches all. | Each counts as at least 8 KiB. | `TestEmptyReservationsUseCapacity` |

Two further faults have their own files: [late Prepares](bug-retraction-overtakes-large-prepare.md) and [slow disks](bug-large-commits-abort-on-slow-disk.md).

**Limits that remain.**

- A closure keeps its locks while it waits. Their lease bounds the delay of others (Q7), and it restarts if one of them then changes what it has read.
- Under an overload in which most calls are refused, the oldest one is often about to give up, and priority is seldom used.
- Every credential may send Status, so one without write access can reserve capacity.
- Clients before 0.5.1 do not reserve. They can fill half of the queue's memory, and newer clients then get only the grants by priority.

## The rate of 1,024 callers

The target is 80% of the rate of four callers. Three nodes and all callers shared three cores of a busy host, on tmpfs. Each figure is one run of 15 s, in commits per second.

| Timeout of a call | 4 callers | c06a2b86 | With the fixes above | Also with `retry_delay_ms` |
|---|---|---|---|---|
| 10 s, the default | 9.3 | 4.7 | 4.4; 4.2 | 4.8 |
| 60 s, so that no call is refused | 8.3 | | 5.9 | 6.7 |

With the default timeout the callers take 1.2 of the three cores. Three quarters of that go to copying and hashing the values of the 120 calls per second that are refused, which no admission can prevent.
Computing the digest only after the grant would stall the client's event loop for each large commit, so it was not built.

The waiting calls also cost the nodes their time. A refusal now requests a delay that grows with the rate of refusals, except for the oldest transaction (`TestManyRefusalsDelayAllButTheOldestTransaction`).
Asking only the node that has refused would save more messages, but the other nodes would then forget the oldest transaction.
