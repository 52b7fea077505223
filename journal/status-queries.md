# Bounding the status queries to a slow shard

## Problem

On 400 machines a slow shard received more status queries the longer its backlog became, and throughput collapsed ([scaling.md](scaling.md#bottlenecks)).
Queries shared a message only within one flush. Each message had its own retransmissions after 100 ms, and every attempt was asked about
every 250 ms, needed or not. The first fix multiplied those times by up to five, by the number of shards.

## Change

- An agent has one queue per status shard, which holds each attempt once. A slow shard has one query in flight, and everything that arrives meanwhile shares the next.
- A query is repeated after three round trips: the last one to that shard, or the mean over all shards if that is longer. The limits are 0.1 and 1 s.
- The periodic query is gone. A request asks when it needs an outcome, a key asks when 8 commits cannot fold, and the abort of an orphan (G1) learns the rest.

`go test ./internal/verify/simulation -run Backlog -v` delays the messages to one of eight shards by 300 ms, and puts every status key there. Over 10 s:

| Transactions/s | Queries to it, before | After | Read p99, before and after |
|---|---|---|---|
| 100 | 1,712 | 50 | 314, 312 ms |
| 1,000 | 16,090 | 269 | 504, 546 ms |

The bound is one query per agent and round trip. One per pair of *nodes* would be a fifth of that at most, but a reply waits for all its
attempts, so one slow shard would delay the queries to its neighbors. Frames between two nodes share packets anyway.

## One query for every shard was too few

The first version allowed one query whatever the shard's speed. A status agent answers only once the commit CASes in flight have ended (R2), so the next query often waited for a
CAS that did not concern it. With 30 shards nearly every queue is busy. A shard that answered its last query within 33 ms now has up to four, until the oldest is that old.

| Latency model, `boards` | Queries per transaction, one and four | Read p99, ms |
|---|---|---|
| 30 shards, 40,000/s | 0.55, 0.65 | 48.4, 47.1 |
| 2,000 shards, 300,000/s | 0.38, 0.41 | 51.6, 51.2 |

[hot-cards.md](hot-cards.md#on-real-processes) has the runs on real processes.

## Safety

Only the time at which a query is sent has changed. Its readTs is still read from the clock when it is built, and an answer "undecided" still raises the attempt's bound
to that value alone (`R1.freshAnswer`). An attempt that needs a later answer rejoins the queue. The mutations `R1.nextQuery` and `R1.queryAgain` break that, and the liveness checks find them.

An attempt counts as unreachable 0.5 s after *it* was queued. Counting from the query ahead of it would fail healthy requests at once while a shard that has just recovered awaits the next retransmission.
