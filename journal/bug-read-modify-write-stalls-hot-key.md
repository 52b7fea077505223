# One read-modify-write stops a hot key

State: open after an attempt.

Found by a model reading [the measurements](latency-makes-work.md) of [hot keys](hot-and-saturated-nodes.md) on separate machines. One closure or condition stopped a key with thousands of blind writes per second for 1.5 to 2 s.

**Causes.** A read-modify-write of a whole key first waits for all its undecided versions, and then holds the key for its own rounds (C3). The latency model reproduced that, with 5,000 field writes per second of 65 ms each.
Without faults the pause was about 100 ms. These made it longer or more frequent:

- Among hundreds of undecided versions, one often has a crashed writer or a lost message. The waiter aborted it only after 16 commit latencies, and a crashed closure had a lease as long.
- A condition on existence stopped the whole key. A closure has one whenever `GetItems` finds none of its fields.
- So did a condition on a version that was already outdated.

**Changes.** Where a wait stops a whole key, the stall timeout (Q7) falls to the time of 200 writes, but not below 2 to 4 commit latencies. Rule C17 exempts the two conditions.

| Longest pause in the model, in ms, with two closures per second | Before | After |
|---|---|---|
| No fault | 98 | 97 |
| One writer in 1,000 crashes | 510 | 77 |
| The closures crash | 1,016 | 185 |
| 1% of the messages are lost | 559 | 170; 294 in another run |

The column "After" had a lease of four latencies; it now has three.

Three real nodes on four shared cores delayed each message by up to 8 ms, so that 2,000 blind field writes per second took about 90 ms. Each cell has their longest pause/p99 in ms, from one run of 7 s.
The phases ran in this order, so an overload can extend into the next one.

| Other calls | Before | After |
|---|---|---|
| None | 100/187 | 80/166 |
| One closure per second on the whole list | 269/346 | 154/276 |
| 20 closures per second that add an absent field | 1,046/1,215; 71% failed | 28/122 |
| 20 outdated versions per second | 661/1,448 | 29/129 |
| A writing process is killed every 0.7 s | 883/1,041; 25% failed | 199/338 |
| The same, and about one closure per second on the whole list | 1,500/3,166 | 183/272 |

In an earlier pair of runs, whose closures only read the list, the pauses of the second row were 217 and 204 ms.

**Safety of C17.** Timeouts affect only progress.

- *Existence.* The Prepare executes only when no put or delete of another ID is undecided, and the known committed writes leave an item. So the last put or delete is known, and it or a later known write has created the item.
  All of those are below minCommitTs. No write of an entry removes an item, and the guard blocks puts and deletes. If the known writes leave no item, the whole footprint applies again, since an undecided write may create one.
- *Its origin (V4).* The condition reveals the puts and deletes, which overlap its footprint, and a creating write. The originTs of that write is at most the item's createdTs, or the base's oldest timestamp for a loaded item.
- *An outdated version.* Once a write above version v > 0 has committed, the item's version is higher or 0 in every later state. The refusal needs its ownership check as before.
  Only the first condition of a Prepare is tested early, so the reported index does not change.

The oracle counted a true condition on existence as seeing every write of the key. It now counts the puts and deletes, as it does for a read, and a creating write.
Four tests of the lock queue and of overload used that condition with field writes to make all Prepares conflict. Their Prepares now also put the item.

**Cost.** A slow blind write is aborted and repeated if such a waiter meets it: 3 to 11 of 20,000 without faults, and 3% at 1% loss. A closure that is slow for the first time loses its lock sooner.
Retries and one-shot reads keep the usual timeouts, since [the short ones starved distant closures](bug-short-lease-starves-distant-closure.md).

**What remains.** A closure on the whole item still stops it for two to three commit latencies, for a retransmission after a lost message, and in a later run for as long as it computes.
By calculation that is about 1 s at the 350 ms of 400 busy machines; this was not measured. Without that pause, later writes would have to be stored and acknowledged above a commitTs that is not chosen yet.
The only known bound is the guard's maxCommitTs, and moving the clock there [aborts attempts on all shards](latency-makes-work.md#a-cut-off-shard-moved-all-clocks).

**Tests.** `TestUpdatesPauseHotListBriefly`, whose case with message loss is expected to fail. `TestExistenceConditionDoesNotDelayWritesOfOtherFields`, `TestOutdatedVersionFailsWithoutWaitingForWrites`, and eight mutations.
