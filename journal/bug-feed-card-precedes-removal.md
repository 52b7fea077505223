# A feed delivered the card before the acknowledged removal

State: fixed. Under continuous writes, the fix needs short pauses of the feed's keys.

Found by a model testing watches and change feeds. A removal was acknowledged, and a card was then posted through another coordinator without a token. After restarts of nodes, the feed had the card first for a third of 200 boards.

**Cause.** A feed is in the order of commitTs. A takeover or a snapshot moves one shard's clock ahead, and only traffic spread that. Reads repair the order (V1 to V5), and the feed did not.
The restore points of continuous backups do not have this mistake: each is a mark behind a barrier (B1, V6), and a reader stops only at marks (B7).

## What is impossible

- **Single transactions have no real-time order.** [The design](change-feed.md#options) has three transactions whose keys force a later one before an earlier one. So some must be delivered together.
- **No such unit can end unless some write may wait.** Let two shards each acknowledge a rapid sequence of single-key writes, and let no write wait for a message.
  To end a unit after a(i) and b(j), the consumer must know that a(i+1) was not acknowledged before b(j) was submitted, and the same for b(j+1) and a(i).
  Without clocks, only a chain of messages proves either: from the submission of b(j) to the acknowledgment of a(i+1), and from a(i) to b(j+1). One of the two shards then spends a message delay between a submission and the next acknowledgment.
  If writes are faster than messages, that never happens. Every recent cut is wrong for some shift of one sequence in time, which changes no message. So the unit grows as long as the load lasts.

The goal that no commit waits for a shard that it does not touch is therefore met only in this form: a write waits for its own shard's timer at most, and never until another shard answers.

## Options

| Option | Assessment |
|---|---|
| Acknowledge a commit only once all clocks have passed it | Every commit would wait for every shard. |
| Order every commit of a feed by [tickets](tickets.md) | Every commit would wait for shard 0, also without a consumer. The commits that N6 exempts would join into unbounded units at full load. |
| Compare the shards' monotonic clocks | The promise would depend on clocks, as in [an earlier bug](bug-real-time-order-needs-clocks.md). |
| The barrier of backups (V6) for each unit | It holds all commits on all shards, stores three shard records, and moves the clocks by 250 ms each time. |
| **A barrier in memory that first only detects writes, and delays them only if they keep breaking it** | Built. The rule and its safety argument are [F11](../docs/internals/protocol/feeds.md). |

The others were rejected by argument. A unit is marked by `IsPartial` instead of being one batch, because a backlog has no bound. No points are stored, so a backlog is one unit.
The flag is negative so that a new client works with a coordinator of 0.5.0, which never sets it.

**The order within a unit** is still that of commitTs, which consumers of 0.5.0 apply one by one. So a takeover now exchanges its clock with the other shards.
One exchange left 3 of 200 pairs reversed, probably because shards that move together have outdated routes to each other. With repetitions over 256 ms, none was. No guarantee depends on that.
Above 128 shards, a takeover reaches only some of them: with 256 each, the restart of 2,000 shards on four cores took 6.4 and 9.4 s instead of 3.2 s. With 8, it took 4.3 and 3.4 s against 4.8 and 3.5 s.

**Wrong guess.** The interval between pauses was first 16 times the whole barrier, including its third round, and the first pause waited for that interval too. With one slow node, a consumer then ended no unit in 12 s.

## Cost

Three nodes with 15 shards and the load shared four cores of a busy 32-core VM, so the spread is large. The load was 1,870 single-key commits/s for 12 s, three quarters of them under the feed's prefix.
Each consumer read the whole feed with its own client. The variants ran alternately, three times.

| Variant | Consumers | Commits under the prefix, p50 / p99, ms | Lag to the end of the unit, p99, s |
|---|---|---|---|
| No fault | 0 | 11 / 35; 7 / 22; 9 / 46 | |
| | 1 | 10 / 32; 5 / 24; 10 / 45 | 1.3; 1.8; 2.9 |
| | 16 | 13 / 39; 7 / 32; 12 / 35 | 1.3; 1.6; 1.3 |
| Another shard is cut off after 4 s | 0 | 12 / 39; 7 / 33; 6 / 30 | |
| | 1 | 13 / 48; 6 / 34; 5 / 26 | The feed stops |
| Every message of one node is delayed by up to 40 ms | 0 | 35 / 680; 15 / 232; 12 / 238 | |
| | 1 | 14 / 235; 11 / 223; 14 / 277 | 9.3; 4.9; 9.0 |

The consumers' effect on commits is within that spread. In the same run, the p99 under the prefix was at most 8 ms above that of the other keys. No commit failed.

`jubilee bench --workload boards --storage-nodes 3 --keys 20000 --rate 4000 --feed-consumers 1` nearly saturated the same cores. The lag's p99 was 1.6, 1.8 and 1.5 s with release 0.5.0, and 3.1, 2.9 and 4.0 s now.
The commits' p99 was 653, 1,120 and 1,047 ms, and now 301, 513 and 406 ms; the new build has other changes too.

So the cost is lag: a unit lasts 12 to 24 times as long as two round trips to the consumer's slowest shard. It was not measured on a large cluster, where that may be several seconds. Smaller partitions shorten it.
While [a shard is that slow](bug-slow-shard-prevents-feed-units.md) that two round trips exceed 1 s, no unit ends under continuous writes.

## Tests

The simulation treats the state after each unit as a read of all the consumer's keys, and checks P7 for it. Without the units, the profile `feeds` fails at seed 64. With them, 12,000 seeds passed.
`internal/verify/simulation/feedorder_test.go` has a scenario for each clause, and `table_feedorder.go` their mutations.
The audit checks the order of units too. Its consumers now stop before the idle trials, because their polls had removed the skew: a build without the fix passed before that change, and fails after it.
On real processes, 0 of 200 pairs are reversed within the unit. On an overloaded host, [2 were](final-check-of-0.5.1.md#reproductions).
