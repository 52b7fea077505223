# Tickets: real-time order without validations

The rules are N1 to N7 of [tickets.md](../docs/internals/protocol/tickets.md). Latencies are p50/p99 in ms.

## The problem

[Clock-free real-time order](real-time-order.md) makes a reader validate whenever it sees a write that is newer than its watermark of that shard. A review by a model
measured the cost in a latency model of 400 nodes, 1,000 clients and 300,000 transactions/s, with hops of 7 ms. It found two causes:

- **Small clients have old watermarks.** On real processes, 100 clients got 43 to 49% of their reads in one round.
- **Hot keys defeat validation.** About 9,000 reads per second needed a synchronized round, and those paused a third of all commits.

It tried these designs, with one run each:

| Design | 1 / 2 / more rounds, % | Commits paused, % | Messages per transaction | Busiest shard, messages/s | Read | Commit |
|---|---|---|---|---|---|---|
| V1 to V6 | 28 / 49 / 23 | 32 | 29.5 | 76,000 | 126/994 | 130/305 |
| All watermarks at most 50 ms old, at no cost | 79 / 17 / 3.6 | 30 | 23.4 | 63,000 | 68/777 | 129/308 |
| A max-register on five shards that every commit needs, with R3's lookahead at 250% | 82 / 18 / 0 | 0 | 16.9 | 33,000 | 66/201 | 114/150 |
| An optional register, lead of 70 ms, same lookahead | 69 / 27 / 4 | 7 | 18.7 | 36,000 | 70/267 | 134/254 |
| The same, lead of 45 ms | 54 / 26 / 20 | 39 | 29.5 | 82,000 | 101/996 | 145/356 |
| The same, with a register that never answers | 30 / 50 / 20 | 37 | 29.0 | 75,000 | 128/1,013 | 269/778 |

Those counts omit the register's own messages. The mandatory register is unacceptable, since a transaction on healthy shards must commit whatever else is cut off.
The optional one fixed a mode for each attempt in advance, and stored it. It needed quorums of four of five, a new field in every data record and a tuned lead, and it
found outages by timeouts. The loss of three register shards could break P7 on all others. 14 of its 22 mutations went undetected.

## The model

`internal/verify/scalemodel` is that model, ported. No message between machines takes less than half a hop, so all machines can run for half a hop in parallel.
A run then took 74 s and 270 s of CPU on a busy machine, where the sequential one took 3 to 13 minutes. It gives 29 / 47 / 24%, 28.2 messages, 129/1,033 and 128/299 for the first row above.
It counts waits for a pause instead of paused commits: 1.3 to 1.6 per commit correspond to the 32%.

## The design

The register needed quorums and durability because commits *relied* on it. I asked instead what a reader has to *prove*: that each write which it sees had its origin before
each write which it omits was acknowledged. A counter in one process's memory proves that. If the counter is lost, its successor has another ID, and old proofs are only incomparable.
Restores, `accept-loss`, old disks and outside stores then need no rule, and no stored format changes.

The design has three layers:

1. **N1, N3 and N5 change only reads.** Agents translate their originTs into tickets, which gives every client fresh watermarks. A ReadAt also says up to which ticket it omits nothing.
   Unlike a validation it does not raise the snapshot, so it usually ends the read.
2. **N2, N4 and N6 make that ReadAt succeed for hot keys.** Commits wait until their commitTs lies between their two tickets. The tickets are recorded afterwards as facts, and a late one
   only widens the interval. Nothing aborts or changes its mode, so a wrong lead costs a few third rounds.
3. **N7 skips C2's refresh.** It is the only promise made in advance. Its failure costs one attempt, without a timeout.

I first hoped for a design without any lead. But commitTs must exceed the status agent's clock (R2), and a ticket is already old when it arrives. So tickets must be ahead of the clocks by their
age, which each node can measure. An all-reduce of every clock would need no lead. I rejected it without a prototype: it takes eight hops, and one silent node disables it.

## Safety argument

Let t(x) be the time at which a sequencer issued x. Its tickets increase, so x <= y implies t(x) <= t(y). *Acknowledged* includes any agent's report of the outcome.

1. **The ticket after a timestamp was issued after a watermark at or above it.** The agent reads the number of the node's next request after it takes the watermark. That number is incremented before
   the request is sent. An aggregator treats its own requests alike. A later answer or a higher ticket only makes t later.
2. **So the ticket after an originTs was issued after the origin,** by V1. That holds for loaded and folded writes, deposed agents and old clients, because V1 does.
3. **The ticket before a timestamp was issued before the clock reached it.** Its entry has a tick from after its arrival.
4. **A commit's origin ticket follows its origin.** Begin is sent after the submission. The watermarks of V4 are sampled before Begin, so whatever they cover had its origin earlier too.
5. **A commit's known ticket precedes its acknowledgment,** since it was known before the commit CAS was sent. It is reported only if the record has the commitTs of that CAS, which is unique.
   A ticket from the CAS's completion would be wrong: a successor can report the outcome first.
6. **A reply's known ticket precedes the acknowledgment of every omitted write A.** For a Read, that is R1 with step 3. Otherwise let A be acknowledged before the ticket was issued, and so before a passed ownership check
   began. Then A was prepared by this agent or an earlier one, and the keys, which were loaded after the takeover, have it. The history reaches the reply's timestamp (R4), so A is among the versions or in the undo log.
   It is not a later arrival, since the bound is computed with the states, from tickets known then. Its own bound is true by step 5, or because it cannot commit before this agent's first reply, or by R2.
   A false answer "undecided" needs a later owner, which the second check of O6 excludes. So the minimum precedes A's acknowledgment, a contradiction.
7. **The reader.** V2 justifies each pair of a key and a shard with a seen write by a watermark. N5 may justify a pair by origin ticket <= known ticket instead: origin <= t(origin ticket) <= t(known ticket) < acknowledgment.
   Each key uses the bounds of its latest reply, which has every write up to the snapshot. The snapshot only rises, so a known ticket stays true. A reply at the session token is above the snapshot, and is therefore ignored.
8. **N7.** Let B's Prepare skip A, and let A be acknowledged before B was submitted. The reply that A's writer used came from this agent: the version was not loaded, and B's ownership check excludes a later owner.
   So A's Commit had the requirement, and commitTs(A) <= known(A). If B commits with this reply, commitTs(B) is above a ticket of the same sequencer from after its Begin, which is above known(A).

The argument uses no duration. It does assume that the sequencer's memory is not rolled back, as V1 assumes of every agent, and as the fault model says.
A node never lowers its ticket while the sequencer stays the same, and a sequencer follows the clocks of its requesters. That narrows the gap, but I have not tested it.

The oracle checks each ticket and bound when an agent sends it, not only the results of reads. It found one bug, in 2 of the first 10,000 seeds: a read of *no* names overlaps no write, but does
read the item's existence, so its known ticket ignored a deletion. Neither seed had a wrong result.

## Measurements in the model

Each row is one run at full scale, with R3's lookahead at 100%. Ticket messages are included: 0.28 per transaction. The lead is the mean age of a ticket plus some mean deviations.

| Variant | 1 / 2 / more rounds, % | Pauses per commit | Messages | Busiest shard | Read | Commit |
|---|---|---|---|---|---|---|
| No tickets | 29 / 47 / 24 | 1.56 | 28.2 | 67,000 | 129/1,033 | 128/299 |
| Layer 1 alone | 76 / 22 / 2.4 | 0.03 | 18.7 | 41,000 | 68/351 | 122/250 |
| Layers 1 and 2, four deviations | 76 / 24 / 0 | 0 | 18.3 | 37,000 | 69/206 | 137/199 |
| All layers, four deviations | 72 / 28 / 0.01 | 0 | 18.6 | 36,000 | 69/222 | 131/168 |
| Two deviations | 70 / 30 / 0.10 | 0 | 18.8 | 36,000 | 67/213 | 119/165 |
| **Three deviations (kept)** | **71 / 29 / 0.04** | **0** | **18.7** | **36,000** | **68/220** | **126/166** |
| Four deviations, period of 20 ms | 70 / 29 / 0.40 | 0 | 19.4 | 40,000 | 75/236 | 173/317 |

- **N7 by itself** lowers the median of a commit on the list from 164 to 130 ms, and the p99 of all commits from 199 to 168 ms. It costs four points of one-round reads, probably since readers used the writers' status queries.
- **The period of 20 ms** put the cluster at the threshold of N6, then 200% of round 1. Nodes disagreed, and 2% of the attempts were aborted under N7. The threshold is now 150%, and a status agent waits for a required order in any case.
- **I expected 80% in one round, and think now that an optional design cannot reach that with today's R3.** A Read of a hot key is raised to commits that began only about 20 ms before it arrived. No message from them
  can have reached the other shards before those were read. The mandatory register needs no such proof.

These runs changed no setting. Those above the line for 200,000/s had four deviations.

| Condition | 1 / 2 / more rounds, % | Pauses per commit | Read | Commit |
|---|---|---|---|---|
| All hops double, 0.1 s before the measurement | 62 / 38 / 0.003 | 0 | 151/443 | 228/324 |
| A tenth of the nodes have doubled hops | 68 / 31 / 0.4 | 0.006 | 96/343 | 163/255 |
| A tenth have fourfold hops | 62 / 35 / 2.8 | 0 | 177/1,118 | 259/561 |
| 1% of the commits come from old clients | 72 / 28 / 0.11 | 0 | 69/220 | 131/173 |
| Those clients also read, and so synchronize as before | 73 / 26 / 0.26 | 0.13 | 70/225 | 133/248 |
| The sequencer has been cut off for 2 s | 27 / 50 / 23 | 1.15 | 129/996 | 130/315 |
| It returned 0.7 s ago | 72 / 28 / 0.07 | 0.24, from earlier rounds | 70/221 | 133/204 |
| 200,000/s | 76 / 24 / 0.07 | 0 | 64/214 | 126/167 |
| 100,000/s | 81 / 19 / 0.14 | 0 | 61/215 | 138/175 |
| 100,000/s without tickets | 32 / 53 / 14 | 0.58 | 110/950 | 118/267 |
| 30,000/s, where commits are not ordered | 76 / 15 / 8.8 | 0 | 58/310 | 112/230 |

No call failed in any of them. At 100,000/s the median commit pays 20 ms for the shorter tails, since tickets are then less frequent.

**Packets at 400 nodes, by calculation.** A node sends and receives 100 per second. The sequencer has 2,000 each way, and so has each of the 20 aggregators. The median node sent 5,400 on
400 real nodes, so those 21 nodes have up to 40% more packets. The model has no processor costs, and nothing has run on a large cluster.

## What failed on the way

- **Old tickets wasted rounds during an outage.** Replies still named the sequencer, so readers tried a ReadAt before each validation, and 68% took more than two rounds. A silent link now has no sequencer.
- **Ticket requests ignored overload.** Two tests of saturated nodes failed: at 33 calls per second and node, tickets were 97% of the requests that the saturated sequencer received, and it completed 8% of its calls.
  A node now sends at most one per 32 other requests, and backs off when a reply reports queueing. The tests are unchanged.
- **A wait could outlast the orphan timeout.** That limit made tickets rare in a quiet simulation, so the lead grew. Round 1 was measured on the logical clock, whose jumps made the wait look acceptable.
  Every attempt of a call then waited until it was aborted: seeds 773 and 105655 failed `progress`. Round 1 now uses elapsed time, the wait is at most an eighth of the orphan timeout, and retries never wait.
- **Irregular tickets aborted attempts.** On three overloaded processes, N7 aborted 395 attempts beside 913 ordered commits. An agent now requires order only after 50 timely answers in a row.

## Checks

- **Simulation.** After the last fix above, 290,829 seeds of the profile `tickets` had one report, `counter-bound` at seed 461732. It was the oracle's mistake. The commit added 2^62 to a counter of 2^62,
  made a bounded addition to another counter, and then put the item, which discards both. The bound held, but its predicate counted the first counter's overflow. It now ignores other counters.
- **Mutations.** Every mutation of N1 to N7 is detected. Random seeds missed 22 of the first 52 within 3,000 seeds. One of those mutations was itself wrong, and the others have scripted tests.
- **The final code in the model** gave 71 / 29 / 0.04%, 18.7 messages, 37,000 on the busiest shard, 68/218 and 125/167. Another seed gave 72 / 28 / 0.04%, 18.4, 33,000, 68/214 and 125/167.
  Neither had a pause, nor had the runs with doubled hops or a tenth of slow nodes.

## Real processes

These ran on four cores of a shared, busy machine, alternating builds with and without tickets. Every answer was checked, and no run had a violation.

| `boards` on three nodes | Tickets | One round, % | Read p50 | Commit p50 | Transactions per core-second |
|---|---|---|---|---|---|
| 100 clients, 50 shards, 750/s, a proxy that adds 10 ms per hop | Off | 42, 42, 45 | 91, 98, 96 | 103, 118, 114 | 379, 357, 356 |
| | On | 99.2, 99.5, 99.4 | 48, 50, 52 | 100, 108, 111 | 389, 364, 368 |
| 2 clients, 15 shards, 4,000/s, no delay | Off | 98.3 to 98.5 | 10, 12, 10, 12 | 19, 22, 18, 22 | 1,520, 1,489, 1,460, 1,412 |
| | On | 97.2 to 99.0 | 18, 12, 11, 10 | 42, 21, 21, 20 | 1,515, 1,497, 1,543, 1,443 |

Two earlier pairs at 3,000/s gave 1,064 and 1,177 per core-second with tickets, and 1,216 and 1,157 without. So a cost of a few percent would be hidden in the noise.

- With hops of 15 ms, most commits were ordered. Shard 0 was then cut off for 7 s, beside a client of release 0.4.0. N7 aborted 16 attempts in all. The read median rose from 70 to 115 ms, and was back within 2 s of the return.
- `contractor` ran on four nodes under kills, pauses, empty disks and cut-off shards. At 700/s, 0.05 and 1.0% of the calls failed with tickets, and 0.26 and 1.2% without; the commit medians were 16 and 50 ms against 13 and 25.
  At 1,500/s, which overloaded it, 26% failed against 17%, in one run each. That was noise: see the next item.
- On an idle machine, `contractor` ran on four nodes and two cores under the same faults, twelve times with equal seeds for each build. At 3,000/s, a median of 15.5% of the calls failed with tickets (8.8 to 49.6), and 16.8% without (5.3 to 53.0).
  At 7,000/s, it was 72.0% (67.1 to 83.1) against 76.8% (69.4 to 87.9). No run had a violation.

## Open

- [Later changes](overlapping-queries.md) reached 80% of reads in one round, although I doubted that above.
- Shard 0 and the aggregators can share a node with a hot key. Nothing moves the sequencer elsewhere while shard 0 is cut off.
- Conditions (V4) use no tickets.

## Seeds after the last protocol changes

1,000,000 seeds of profile `tickets` from 6,000,001 passed at 06b8bfba. At ae2d6018, 500,000 of `tickets` and 500,000 of `all`, each from 7,000,001, passed.
The first million did not find [the split write that was read early](bug-split-write-is-read-early.md), because no seed fills an undo log enough to index it. A review did.
