# Real-time order without a token

## The problem

On three idle nodes, SIGTERM the leader of an access list. The takeover moves that shard's clock up to 1 s ahead (O1). A contractor's closure
reads the list; his removal T1 is acknowledged with a high timestamp; a new session posts a card T2 on another shard, with a lower one; the closure reads the card.
Its snapshot lies between the two timestamps, so it is consistent, and it leaks.

The promise P7: if T1 was acknowledged before T2 was submitted, whoever sees T2 sees T1. An observer is a read, one run of a closure, the
conditions of one commit, or a pinned snapshot. It *sees* each write that overlaps what it read, at or below its timestamp, and whatever the
conditions of those commits saw. The rules are V1 to V6 of [protocol.md](../docs/internals/protocol/real-time-order.md).
V7, which compared durations, and the flag `-model-ignores-durations` were [later removed](bug-real-time-order-needs-clocks.md).
The timed write delays described below were [replaced by synchronized rounds](bug-hot-key-reads-starve.md).

The oracle came first. On the old code it failed 1 of 1,000 seeds for reads and 1 of 1,000 for pinned snapshots. Transactions of several keys
synchronize the clocks too quickly. With 70% single-shard writes from new sessions, removing V2 fails at seed 105.

## Safety argument

Let origin(T) be the latest submission among T and all that its conditions saw, transitively. An observer is safe if, for each key and each T that it sees, it covers the
writes to that key that were acknowledged before origin(T). A session's history needs no term here: it was committed before T was submitted.

1. **A Read covers what was acknowledged before its readTs was taken, and a Prepare what was acknowledged before it executed.** That is P1 (R1, R3, C3, O3). The snapshot only
   rises afterwards. A ReadAt promises no recency, so it never counts as a validation.
2. **Each shard of a committed T executed a Prepare of T after origin(T), and commitTs is above the reply.** Without conditions this holds for any Prepare. A shard's own conditions saw
   only what was committed when it executed. What other shards' conditions saw is, by V4, either covered by a watermark from before this Prepare was sent, and so older by
   step 3 for a lower commitTs, or else this Prepare is repeated. A retransmission without conditions sees nothing, and its first copy was sent after those watermarks, so it need not renew originTs. The two steps are one induction on commitTs.
3. **A watermark w with originTs(T) <= w was issued after origin(T).** Let X be the agent of the last Prepare that set originTs, by a tick of its clock. X's earlier watermarks are below the tick.
   Those of earlier owners are at most their ceiling, and X started above it. No later owner existed, since X passed an ownership check afterwards.
4. **Every substitute for originTs is at least as high.** A loaded version uses commitTs, which exceeds the tick. The stored prepareTs would be wrong, because a validation is not stored.
   Folded writes keep their originTs in the undo log. Trimmed, evicted and G9-dropped ones are at or below floorTs. A collected deletion is at or below settledTs, the floor of a blank key.
5. **A deposed agent cannot report an outdated originTs.** If a later such Prepare ran at its successor, commitTs is above its ceiling, and it promises nothing there (O2).
6. **The reader's invariant.** For each shard, `known` was issued before the latest Read of every key on other shards was sent, and `readTs` is the least readTs of the shard's own keys, which is also
   a watermark. A result is returned only if each originTs is at or below both. By steps 3 and 1 that is the condition above.
7. **Pinned snapshots.** Let t be the time at which the last ADVANCE was answered. No commitTs above S was issued before t: owners before the pin had a ceiling below S, and later ones
   load the barrier. A barrier that timed out took the pin with it, durably and first, and a duplicate PIN is then refused (S1), so END_BARRIER fails. After t every clock and ceiling is at least S.
   So a T1 above S was acknowledged after t, and T2, submitted later, is above S too. Conditions see only lower timestamps, so chains add nothing.
8. **V7** concludes that a watermark covering originTs existed before the requests were sent, and step 3 applies. The first measure is right unless the client's clock loses on the agent's during the call.
   The second is right unless it gained on the agent's between the previous reply and the call. Both must be wrong for a leak. Each agent's time has a random 64-bit origin, so the second measure fails
   after a takeover and for a shard that never replied.

A failed condition of a commit reports one state of one key, and is covered by step 1. A failed condition of a read is evaluated in a validated snapshot.

This is not strict serializability. A blind write observes nothing, and a transaction whose guard has expired can commit below a write that was acknowledged before it finished.
Excluding that would take a validation round in every conditional commit.

Another model reviewed the code. It found that the first commit never set `PrepareReply.origin_ts`, so that V4 did not run. 20,000 seeds had passed with that bug. The scripted
tests and a required path count now cover it. It found no counterexample to steps 3 to 7.

## Options

The figures are from the latency model: `go test ./internal/verify/simulation -run xx -bench BoardsModel -model-warm-up 1500ms`, with `-model-ignores-durations` for watermarks alone.

| `boards` | Rule | Reads in one round | Read and ReadAt per transaction | Read p50 / p99, ms | Commit p99, ms |
|---|---|---|---|---|---|
| 2,000 shards, 70 clients, 70,000/s | Old code (no warm-up) | 97.5% | 2.82 | 11.4 / 41 | 74 |
| | Watermarks alone | 48.3% | 4.62 | 17.1 / 69 | 121 |
| | With V7 (chosen) | 95.7% | 2.92 | 11.4 / 41 | 74 |
| 500 shards, 24 clients, 100,000/s | Watermarks alone | 87.7% | 3.34 | 12.6 / 81 | 307 |
| | With V7 | 95.3% | 2.81 | 12.1 / 45 | 77 |
| 15 shards, 1 client, 20,000/s | Watermarks alone | 94.8% | 2.28 | 16.1 / 49 | 81 |
| | With V7 | 94.7% | 2.28 | 16.0 / 50 | 81 |

- **Watermarks alone** need no clock, and I expected to keep only them. But a client of 2,000 shards hears from one about three times a second, and half of the reads have a key that was
  written since. Any clock-free proof needs a chain of messages from T2's submission to the Read of the other key. Watermarks per node would make those five times as frequent; I estimated 72% and did not build it.
- **The age against the client's clock alone** leaks if the client's monotonic clock stops during a read, as it does when a virtual machine is suspended. The second measure costs one field, and makes
  any one pause, jump or constant drift harmless.
- **prepareTs alone** misses a third transaction that prepares early and whose condition sees T2 late. **The time at which the agent learned the outcome** covers that, but every read of a hot key learns
  outcomes, so such reads would validate forever. It would also have to be stored. Validating in the conditional commit (V4) keeps originTs one commit latency old, and changes no data record.
- **Validating with ReadAt** at the same snapshot proves nothing: T1 is above the snapshot.

## Cost on real processes

`jubilee bench --workload boards --keys 300000 --rate 30000 --duration 15s --warmup 3s` ran six storage nodes on an otherwise idle 32-core AMD EPYC, three times
alternately. The two builds differ only in V1 to V7. No run had a failure or a violation.

| | CPU per transaction, µs | Reads in one round | Commit p99, ms |
|---|---|---|---|
| Before | 434, 405, 407 | 98.3%, 98.6%, 98.6% | 51, 31, 30 |
| After | 415, 425, 404 | 98.6% in all | 30, 31, 29 |

The median CPU is 1.9% higher, which is within the range. A new client needs two rounds for a read of several shards, and one more Prepare round for a conditional commit, until each of those shards has answered it once.
After that a quiet client reads in one round, unless a key was written within the read's latency plus 0.4% of the time since the shard's last reply, or has been written since that reply and the shard has a new owner.

## Why some writes must wait

If whole transactions fit within a client's round trip, each validation of two hot keys finds a write that may have been submitted after the other key was read. Without V5 the read in
`TestDistantReadOfTwoHotKeysEnds` (100 ms round trip, 500 writes/s per key) ends only when the load does. With it, the read takes about 2.2 s and the slowest commit 0.3 s. The delayed writes are already
stored, and are released together.

**The first rule collapsed a large cluster.** It delayed writes from the sixth validation on, for twice the reader's round time. The latency model had passed it, but has no queues.
On 102 two-core nodes at 73,000/s, delayed writes made reads slower, those reads validated more often, and their longer rounds made the next delay longer:

| Rule, one run each | Commit p50 / p99, ms | Read p50 / p99, ms |
|---|---|---|
| e4c8eb3, without real-time order | 96 / 199 | 51 / 146 |
| The first rule, with 250 to 390 delayed writes per second and node | 308 / 4,227; with the event loop 559 / 4,465 | |
| Repeated validations read all shards together and bypass relays; delays double from 1 ms | 286 / 3,128 | |
| The same without delays, which gives no termination | 103 / 256 | 67 / 390 |
| No validation at all, which is unsafe | 96 / 238 | 61 / 197 |

So delays must be rare, and must not depend on the load. They now start at the tenth validation, at 128 ms, and a token bucket limits them to a tenth of each key's time. On 42 nodes no write was
delayed at 31,500/s, and at most 24 per second and node beyond the peak. The price is that many distant readers of one key share its bucket, and can then reach their deadlines.

**Validations still overloaded large clusters.** On 102 two-core nodes at 140,000/s, these variants alternated every 8 s:

| Variant | Done per second | Commit p50 / p99, ms | Read p50 / p99, ms |
|---|---|---|---|
| Repeated validations bypass relays (c7aee33) | 124,816 | 492 / 2,684 | 394 / 4,285 |
| They do not | 127,915 | 466 / 2,860 | 388 / 4,380 |
| Also, a silent node is bypassed after 1 s instead of 250 ms (kept) | 125,523 | 381 / 2,347 | 292 / 4,081 |
| Also, no validation, which is unsafe | 138,528 | 186 / 596 | 135 / 882 |

There was about one validation per read, and some reads reached their deadlines. Validating all shards together only from the fifth time changed nothing. On [400 nodes](400-nodes-with-event-loop.md),
2% of the reads never ended. I blamed slow status queries, and then the write delays. Both were wrong.

**The cause was that every repeated Prepare renewed originTs, also a mere retransmission.** A copy that crosses the reply arrives just before the commit, so its write looks younger than any reader's round trip.
Delayed or slow Prepares are retransmitted, which closed the loop. It showed when a longer delay *raised* the number of validations. These are 42 nodes with 80 clients, and four keys that are each in 9% of
the transactions. Variants alternated every 8 or 9 s:

| Write delays | Every copy renews (35,000/s): validations per second and load VM; read p99 | Only validations and conditions renew (38,000/s) |
|---|---|---|
| As in V5 | 489; 683 ms. At 38,000/s: 652; 860 ms | **274; 423 ms** |
| 60 ms from the second validation | 217; 394 ms | 199; 465 ms |
| 120 ms from the second | 3,165; 2,842 ms | 108; 412 ms |
| 250 ms from the second | 5,896; 4,508 ms | 156; 494 ms |

With the fix, no read reached its tenth validation. Earlier delays then gain nothing in the read p99, and raised the commit p50 from 104 to between 117 and 164 ms, so V5 stays.
Another model reviewed the change, and found no counterexample. The first collapse above probably had the same cause.

An export is a read of all keys, so the same holds for it. One shard passes S before another, and a pair of single-shard transactions can fit in between. The reader used to wait for the clocks to reach S.
With a barrier, a takeover during that wait would stop all commits until its end. So the reader now moves the clocks at once, and the first lead is 0.25 s instead of 0.5 s, below the lifetime of a guard.
