# Review of tickets, hot keys and watches

A model that wrote none of these changes compared their arguments with the code, scripted races, and checked histories of real processes.
Each run ran once, on four cores of a busy machine.

| Change | Verdict |
|---|---|
| [Tickets](tickets.md) | No wrong answer. No call on healthy shards failed without the sequencer. Distant readers of hot keys [became slower](#distant-readers); that is [fixed](#the-fix-for-distant-readers). |
| [Hot keys](hot-key-ceiling.md) and [R3's lookahead](validity-lookahead.md) | No defect found by reading. Not checked at the limits on real processes. |
| [Watches](watches.md) | None stayed stale, and none carried a card to a removed member. |

## The argument for tickets

Steps 1 to 8 match the code. An earlier review found six defects in a design with an optional register. None applies here:

| Defect | Why not |
|---|---|
| A condition sees a write that follows the commit's Begin | That commit has no origin ticket (N4). |
| A deposed agent reuses an ownership check | The known ticket precedes that check (N5). |
| A status query waits for the register | The Commit waits before it picks its commitTs (N6). |
| Prepares of different modes share a refresh | The refresh names the sequencer whose versions it skips (N7). |
| The register loses data | Nothing is stored, and a successor has another ID (N1). |
| A ReadAt reveals a write above the register | Each reply has its own bounds, which the reader compares after every round (N5). |

N7 permits one order that a validation (V4) used to prevent, by reading. B's condition sees a write that followed A's acknowledgment, and B's blind write is still ordered before A's.
B was submitted before that acknowledgment, so P7 allows it.

`ticket_races_test.go` has eleven scripted races, in which a card gets a lower commitTs than an earlier removal. All pass. Five broken builds each fail at least one. They ignore
coverage, the sequencer's ID, late origins, omitted writes, or the start of the ownership check. The races with a restarted sequencer and a trimmed history pass with all five.

The profile `tickets` is never combined with `synchronized-reads`, `forwarding`, `blocked-pages`, `early-copies` or `watches`, and requests tickets at any load.
A temporary build added those cases, and more pins, delegation and retries. 20,000 seeds had no violation.

35ee1b08 changes the oracle's check of counter bounds. It drops only additions to other names, which cannot change the bounded counter, so the check of the bound is as strict.

## Histories of real processes

Three nodes ran behind proxies with delays of 1 to 6 ms. Half of 24 clients had 45 or 150 ms to one node. Every call used a new session, so no token travelled.
The checker was written for this review, and compares only the callers' own times:

- **Checked reads** and closures fetch some of 48 numbered fields on eight hot keys. None may omit a write that was acknowledged before it began, or before a seen write was submitted.
- **Racing reads** start just before a member's removal, which a card from a random client follows.

By default such a cluster orders under 3% of its commits. *Forced* builds have `DemandPerTicket` 1 and `MaxDelayPercent` 100,000. Their metrics showed 99% ordered, and 90% with N7's requirement.

**The first checker found nothing in a client that ignored N5's comparison,** even with clock jumps. Hot keys probably keep all snapshots recent. So the checked reads are weak evidence for P7.
I added the racing reads, on fresh keys. In builds with *jumps*, an eighth of the commits advance their clock by 150 ms, and agents ignore the clocks of most messages. Only 4 to 33% of the commits are then ordered.

*Faults* are a pause and a kill of each node, a cut of shard 0, and random delays, in 80 s.

| Run | Commits | Checked reads | Violations | Racing reads | Leaks |
|---|---|---|---|---|---|
| Control: forced, jumps, that broken client | 5,287 | 2,068 | 0 | 2,368 | **118** |
| Forced, faults | 25,711 | 15,576 | 0 | | |
| Forced, jumps, faults | 26,590 | 8,218 | 0 | 8,140 | 0 |
| The same, with aggregators (200 shards) and also clients of 0.4.0 | 40,669 | 9,044 | 0 | 9,700 | 0 |
| Forced, jumps, faults, with all changes of hot keys (2394d344) | 29,835 | 8,528 | 0 | 8,232 | 0 |

In two further runs, one forced and one not, shard 0 was cut off for 13 s and no call used it. None failed, and commits continued at the same rate. N7 aborted 23 attempts, all in the first second.

## Distant readers

With the default settings, a read has nine ordinary rounds whenever its replies name a sequencer, also while commits are not ordered. The manual said four rounds in all; I corrected it.
These runs had the eight hot keys and no faults. The readers run in a closed loop.

| Delay to one node | Client | Reads with ten rounds | Read p50 / p90 / p99, ms |
|---|---|---|---|
| 10 ms | 0.4.0 | 0 | 115 / 539 / 747 |
| | Current | 1% | 90 / 225 / 502 |
| | Current, with three ordinary rounds | 0 | 83 / 506 / 710 |
| 150 ms | 0.4.0 | 0 | 130 / 1,581 / 1,843 |
| | Current | 24% | 136 / 2,450 / **3,254** |

I first proposed three ordinary rounds, but that loses most of the gain of near clients. Ending the ordinary rounds after a duration may serve both; I have not tried it.
One read under faults took eleven rounds.

## Hot keys

I read 0c9a90c9, 495aece7, 54a39a80 and c4771950, which restores the limit of 1,024 versions. Begin inside Prepare does not exist yet.

- Net growth stays an upper bound: an overlapping write counts by its gross growth, and revokes the credit when it is added.
- Pacing and the lookahead change only durations.
- A shared raised refresh lacks only versions that commit above it, and a reload discards it.
- The shared bound of N5 is capped at the Flush's tick, and a load takes a new tick.

## Watches

The four runs with faults had 1,878 watches of a card, whole, by field or by page, with a condition on membership. Each reached the awaited values, and ended with a failed condition
and without the later card. The longest delay was 8.2 s.

Two `jubilee watch` commands matched `get` after each of these: creation by another field, deletion, 20% loss, a pause of 47 s, the start of a drain, a kill of all nodes, a backup, a new bootstrap and a restore.
One watch over HTTP/JSON ended at the removal, without the later card.

## Not checked

- Tickets on real processes with `accept-loss`, a restore, outside stores, relays or a rolling upgrade. The first three were only analysed.
- A sequencer that resumes from a snapshot of its memory. The fault model excludes that, but it could now affect reads of all shards.
- Scripted races of N7, Settle, delegation, closures and pins with tickets. Random seeds and unit tests cover them.
- Watches through relays, gRPC or TypeScript, on outside stores, or at their limits.

## The fix for distant readers

Further ordinary rounds pay in two cases: they are fast, or commits are ordered, so that a ReadAt ends the read at any distance. A reply now says whether its agent orders commits.
Without that, a round after the third is ordinary only within 400 ms of the start of the read. A reader with rounds of 300 ms thus needs four, as in 0.4.0, and one with rounds of 40 ms keeps all nine.
I did not use the duration alone, because in a large cluster the reads of slow nodes would then pause the writers of hot keys.
`TestSlowRoundsWithoutOrderedCommitsEndAsWithoutTickets` took ten rounds before.

On real processes, half of 24 clients had 150 ms to one node, and ran `peer-mix` on 100 keys at 4,000/s. The read p99 was 728, 745 and 1,633 ms, against 1,689, 1,987 and 2,031 ms for clients of 0.4.0.
But a build without the time limit had 685, 862 and 920 ms. So that workload does not reproduce the regression of the eight hot keys, and only the scripted test shows the fix.
