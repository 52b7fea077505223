# Replication over a network that reorders frames

## Problem

Three nodes with 100 shards failed 69 to 76% of 750 transactions/s when each node delayed every frame that it sent or received by a random time of up to 14 ms.
A constant delay of 14 ms, which is the same mean between two nodes, failed none. Random delays of up to 0, 2 and 4 ms gave commit medians of 12, 80 and 137 ms.

**The first guess was half right.** It was that Raft rejects each append that arrives early, and then probes. Temporary counters agreed: 25 to 37% of the append responses
were rejections, and a round took 75 to 190 ms instead of the round trip of 28 ms. But a reorder buffer alone changed nothing, because the missing appends never arrived.
The [frame numbers](bug-memory-snapshot-skips-recovery.md) removed the appends of every overtaken frame, which turned reordering into loss.

Reading the library showed a third cause. A follower ignores a whole append that starts before its commit index, so a hedged append could be useless.

## Design

No message changes, so nothing depends on the cluster version.

| Part | Function |
|---|---|
| Frame gaps (`rollback`) | An overtaken frame keeps its appends if it fits between its neighbors. |
| Reorder buffer (`replication.Receiver`) | A follower delivers appends in log order, without the entries that it has. Each shard has its own, so a gap blocks no other. |
| Gap repair | After a tick, the follower rejects one append. The leader answers with the unacknowledged entries, as for an overdue round, and keeps its pipeline open. |

The appends that wait for their commit before they go to a learner use the same queue and the same split. That rule itself stays, because it is one of safety.
The hedge timer moved into the package, with `TestEarlyCopiesFollowTheLatency`. It remains the only repair of a lost *last* append. The writers' early copies belong to another protocol, and are unchanged.

## Safety

**Frame gaps.** The old rule accepts frames whose `Number` rises and whose `ReceivedNumber` does not fall. The new one also accepts a late frame if its `Number` is unused, and its
`ReceivedNumber` lies between those of the nearest accepted frames on both sides. So the accepted frames, sorted by number, are a sequence that the old rule accepts whole,
although the network could not always have delivered them in that order: the sender may have received the answer to the later frame. This entry first claimed
that it could, and that the rule needs no clock. A review by a model found the error.

- **Within the fault model, nothing depends on the rule or its limit.** There no process resumes from a snapshot of memory, so each frame holds appends that its leader really made, and Raft
  accepts those in any order. The rule only removes appends, which equals a loss. With no late frame filtered at all, 150 seeds of `TestSimulation` passed.
- **Outside it, the limit of 250 ms is part of the detection,** like the 0.5 s and 6.5 s of the [other detectors](bug-memory-snapshot-skips-recovery.md). A resumed leader can fill the gap of a frame
  that its original lost, with other entries. The original must have lost that frame after the snapshot, and the copy's frame must arrive within 250 ms of the original's next.
  The follower's log then differs, as it does if all the original's frames are lost, and the checksums expose that. They miss it only if over 12 appends of the original follow
  the other entries. Under the old rule too, a network that delays those appends could cause that. The manual now lists the case.

**The buffer** delays, drops and splits appends, after the checksum comparison. It holds only appends within the leader's own term, which have no checksums. A restart of either node discards it.

**Gap repair** drops a rejection and sends a range of the log. Raft permits both. A rejection of the repair itself goes to Raft, so the two cannot loop.

## Options that were not built

| Option | Reason |
|---|---|
| Deliver whole frames in order | Each frame waits for the slowest earlier one, and one lost frame stalls all shards of the link. |
| Each append carries all unacknowledged entries | Up to six times the bytes on a healthy link, or a second mode |
| Acknowledge and retransmit frames | A new format and a copy of each frame, although the log already has the entries |

## Measurements

Each part alone, selected by temporary switches: checked `boards` at 750/s on 20,000 keys for 10 s, with random delays of up to 14 ms. One run each, on four cores of a host with a load
average of 80 to 125, where the constant delay had a commit median of 215 ms. So only the counters, which include the preload, are reliable. *Loss* adds 1% of drops and 1% of duplicates.

| Parts | Rejections, of the responses | Entries received per entry (ideal: 2) | Failed calls | Commit p50, ms |
|---|---|---|---|---|
| None | 27% | 2.7 | 87% | 586 |
| Buffer | 18% | 2.8 | 92% | 774 |
| Gap repair | 34% | 3.2 | 91% | 756 |
| Frame gaps | 12% | 3.9 | 27% | 967 |
| **All** | 0.02% | 2.5 | 23% | 293 |
| Loss: frame gaps | 11% | 3.6 | 51% | 1,119 |
| Loss: frame gaps and buffer | 1.1% | 2.8 | 45% | 379 |
| Loss: all | 1.0% | 2.5 | 71% | 433 |

Nearly all failures were refusals by flow control. These runs show no gain of the gap repair; only its test does.

Then 0.4.0 and d07cd5a4 alternated on an otherwise idle 32-core VM, in three checked runs of 15 s. All rows ran at once, on four cores each. No run with a result had a violation.

| Clients | Delay | 0.4.0: failed | Commit p50; p99, ms | Now: failed | Commit p50; p99, ms |
|---|---|---|---|---|---|
| 2 | Constant | 0 | 124-136; 209-242 | 0 | 130-132; 243-268 |
| 2 | Random | 81-83% | 522-563; 1,759-2,271 | **0** | 120-123; 221-232 |
| 2 | Random, with loss | 86%, in two runs | 575-583; 2,968-3,656 | **0** | 134-136; 668-746 |
| 100 | Constant | 0 | 127-142; 277-337 | 0 | 133-136; 300-345 |
| 100 | Random | 68-71% | 881-1,086; 4,346-4,747 | **0** | 125-126; 280-290 |
| 100 | Random, with loss | No result within 70 s | | **0-0.04%** | 151-154; 1,322-1,378 |

The constant delay is 14 ms between a client and a node too, where the random one has a mean of 7 ms. So the comparison favors the random rows.

**The tail under loss misses its target** of three times that of the constant delay: it is 2.5 to 3.1 times with 2 clients, and 3.8 to 4.6 with 100. The p99 of reads rises even more, so the
likely cause is the clients' retransmission timeout. It grows with the gaps between replies, and its samples include earlier timeouts. That is unconfirmed.

**Early copies under loss.** A client now detects lost messages: the node had answered a later request by the timeout, and its service time shows that it had only the retransmission.
After two such losses, at least 1 s apart, its small requests get the early copies of Q9 for 30 s, unless their node is congested. Shorter timeouts for all were not tried: TCP loses no single
message, and a sparse client would then repeat its requests at each stall of a node. `benchmarks/message-faults.sh` ran once per row at 400/s, on four cores of a host with a load average above 100:

| Clients | Commit p99 without loss | With loss, before | With early copies |
|---|---|---|---|
| 2 | 177 | 521 | 358 |
| 50 | 175-187 | 950 | 436 |

No call failed with loss. One control without loss, with 2 clients and the new code, had a p99 of 862 ms and 136 failures. The host's load is the likely cause.
On an idle VM at 750/s, loss raised the commit p99 from 178 to 356 ms with 2 clients, and from 300 to 740 ms with 100, and no call failed. The p99 of reads rose 2.9 and 4.0 times.

Without faults, at 10,000/s, the nodes used 372 to 378 µs per transaction before, and 373 to 381 µs now. The commit median was 14 to 25 ms before, and 19 to 23 ms now; it followed the VM's waits for its host.
Three more pairs, alone on a VM, had 354 to 382 against 356 to 371 µs, medians of 9.1 to 11.5 against 8.6 to 10.1 ms, and a p99 of 16 to 33 against 16 to 21 ms.

## The tail of reads under loss

A temporary build logged each request of a read that took over 170 ms, with the state of its timers. That showed three causes, none of which was the timeout's formula.

| Clients | Finding | Change |
|---|---|---|
| 2 | Of 249 such requests, 209 had no early copy because their node counted as congested. Random delays are reported as queueing, and one report lasts 2 s. | A congested node gets the copy if it has answered a request that was sent half a median later. A backlog does not do that. |
| 100 | The same reports sent the clients through [relays](packet-cost.md), which doubled the latency of a request and tripled the frames that can be lost. | A client of a small cluster sends directly while it counts the network as lossy. |
| Both | A read's copy waited for twice the median of all requests, which includes log writes. | It follows the median of reads, if that is lower. |

Early copies also hide the losses that keep them on, so every 30 s a client needed another timeout. That period now doubles up to 8 minutes while losses resume. Only a unit test covers this.

The first and third change alone, against their parent on an idle VM, in three alternating runs of 15 s at 750/s. The cells are the p99 of reads in ms:

| Clients | Constant delay | Random delay | With loss, before | With loss, after |
|---|---|---|---|---|
| 2 | 95-102 | 95-106 | 392-410 | **174-186** |
| 100 | 95-111 | 135-140 | 524-538 | 491-517 |

With the second change, one run with 100 clients on a busy host had 253 ms. At twice the peak with 1% of drops, two runs each completed 5,500 and 5,000 per second, against 5,700 and 4,700 before all three.

**Tests.** `TestReorderedFramesCauseNoRejection`, `TestLostAppendDoesNotSuspendLaterOnes`, `TestOvertakenFrameKeepsItsAppendsOnlyIfItFitsItsGap` and `TestReceiverDeliversEachEntryOnceAndInOrder`, with eight mutations.
