# Review of feeds, watches and backups under the new flow control

By a model, of commits 6debdb5b to 416085e7. All runs used real processes on two to four cores of a busy VM.

## Finding

[One feed scan made its coordinator refuse nearly all calls](bug-feed-starves-calls-of-its-client.md). It is fixed.

## A consumer's effect on other clients

An upgrade test with slow syncs and starved cores had scans that seemed to take a minute, and refused calls. That was not reproduced.
Each sync was delayed by 20 ms, with asynchronous I/O disabled, since that bypasses the delay. The load was `boards`. The table has the commits' typical p50 per second, in ms.

| Cluster | Build | No consumer | Repeated scans from the oldest | Following |
|---|---|---|---|---|
| 30 shards, 300/s | 0.5.0 | 90 | 140 | 90 |
| | 6debdb5b | 100 | 150 | 100 |
| 256 shards, 200/s, messages delayed by up to 10 ms | 0.5.0 | 220, 180 | 330, 270 | 240 |
| | 416085e7 | 340, 280, 280, 220 | 440, 350 | 350 |
| | 8c5bf000 | 180, 230 | | |

Consumers cost about the same in both releases. Scans took 1 to 3 s with 30 shards. With 256 they took about 2.5 s, once 8.8 s, against 1.2 s.
The first pair of runs with 256 shards overlapped another cluster's start: 0.5.0 failed 137 calls, and 416085e7 failed 1,322, of which 756 had no consumer. The later runs failed none.

## Checked runs

TypeScript clients added a member, watched a card on that condition, removed the member and posted the card, for 30 to 120 boards. A feed was followed and resumed every 20 s, beside feed snapshots, exports and a continuous backup.
The checker required no leaked card, an end or interruption within 10 s of each removal, each commit once in the feed, and complete, ordered states in units, snapshots and exports.

| Cluster | Faults | Commits | Watches | Exports | Longest silence, s |
|---|---|---|---|---|---|
| 3 nodes, 200 shards | Kills, pauses, cut shards, loss, delays, one-way cuts | 10,635 | 3,545 | 13 | 6.3 |
| 6 nodes with relays, syncs of 20 ms | The same | 12,717 | 4,239 | 18 | 7.8 |
| 3 nodes | One overload of 14 s that failed 94% | 2,253 | 751 | 3 | 3.7 |
| 36 nodes, 192 shards | Kills, pauses, delays | 3,147 | 1,049 | 17 | 1.4 |
| The same, messages delayed by up to 15 ms | Kills, pauses | 3,045 | 1,015 | 10 | 1.7 |

None had a violation. In the last two, the backup's final point equaled the cluster. In the others that comparison was invalid, because it included `id_horizon`. Whether a takeover waited (O9) was not recorded.
After 140 idle seconds, in which a coordinator closed two of six connections, its commits, two watches, a feed and a blocked export continued correctly.

## From reading

- Only Reads, Prepares and Begins expire or are deferred in a backlog. The requests of watches, feeds and snapshots do not.
- A watch does not depend on an idle connection: each renewal's reply repeats the pending invalidations (W3).
- O9 holds the requests of watches, feeds and snapshots, including the second round of F11, so none sees the earlier clock. Its mutations were not run.

## Not explained

- With 256 shards and slow syncs, commits without any consumer were slower than at 8c5bf000 or 0.5.0, as the first table shows. The spread is large.
- With 30 clients and every message delayed by up to 100 ms, coordinators refused about 80% of 40 commits per second, 5 to 17 s after the delay began. 8c5bf000 refused 87%. Each had one run.
- While a connection is retired, a TypeScript watch can report its false condition as an interruption first. It then ends correctly.
