# Commit bounds and overlapping status queries

The rules are R2 and R3 of [read.md](../docs/internals/protocol/read.md). Each row below is one run of the [scale model](tickets.md#the-model) at full scale, with
`--warm-up 900ms --duration 200ms --cool-down 150ms`. The figure of the busiest shard varies by about 2,000 between equal builds.

## The problem

With [tickets](tickets.md), 29% of the reads needed a second round. I had written that an optional sequencer could not do better. Counting the causes showed otherwise:

| First round of 30,355 reads | No key was raised (R3) | A key was raised |
|---|---|---|
| Complete | 18,954 | 2,781 |
| A state was not valid at the snapshot | 118 | 2,294 |
| A known ticket was too low (N5) | 3 | 441 |
| Both | 0 | 5,764 |

So 99% of the second rounds followed a raise, and half of them missed by more than 20 ms. An attempt had one status query in flight, whose round trip is 42 ms with the status agent's ownership check.
A read that arrived just after it was sent had to wait for the next, and to include every commit until then. In two thirds of the cases, the least valid state was that of another key with undecided versions, valid only up to its own query.

## Options

| Change | One round, % | Read p99, ms | Status queries; ReadAts per transaction | Messages | Busiest shard |
|---|---|---|---|---|---|
| None | 71.4 | 217 | 0.69; 0.74 | 18.66 | 36,000 |
| A lookahead of 2.5 CASes alone | 73.0 | 219 | 0.72; 0.52 | 18.36 | 38,000 |
| Commit bounds, and extension up to the next commit, alone | 74.0 | 221 | 0.71; 0.62 | 18.52 | 37,000 |
| Bounds and the [embedded Begin](embedded-begin.md), which all later rows have | 74.5 | 213 | 0.72; 0.61 | 17.54 | 37,000 |
| Every query may be overlapped after 20 ms | 83.4 | 180 | 1.03; 0.28 | 17.45 | 42,000 |
| Only queries of versions older than 45 ms | 76.2 | 210 | 0.94; 0.56 | 17.81 | 39,000 |
| Only queries sent within 15 ms of the Prepare's reply | 78.0 | 194 | 0.78; 0.45 | 17.31 | 36,000 |
| **Only an attempt's first query, with a lookahead of two CASes (kept)** | **80.2** | **199** | **0.83; 0.37** | **17.26** | **38,000** |
| The same, and N7 also for keys with two writes per second | 80.3 | 201 | 0.81; 0.38 | 17.22 | 38,000 |

- **I guessed that old versions cause the raises,** since they are about to commit. The young ones do. Probably a hot key's Prepare is the last to reply, so the commit follows soon.
- **The wider N7** saved a third of C2's refreshes, but let 30% more attempts abort when the sequencer fails. I dropped it.
- The rows with bounds, except the last two, also computed known tickets for every Read, and most let a ReadAt rely on a bound. That saved no query, so neither was kept.
- **The busiest shard** has 17,000 status messages per second. A key's agent must ask after the read has arrived, so I see no way to share those among the hundreds of shards that ask.
- I rejected delaying the Reads of cold keys in a read with a hot one. It needs each small client to know the hot keys, and does not help between two such keys.

## Results

These runs have the model's default durations, and all changes. Latencies are p50/p99 in ms. No call failed.

| Condition | 1 / 2 / more rounds, % | Waits for a pause per commit | Messages | Busiest shard | Read | Commit |
|---|---|---|---|---|---|---|
| Seed 1 | 80.2 / 19.8 / 0 | 0 | 17.21 | 33,900 | 67/196 | 124/163 |
| Seed 2 | 80.6 / 19.3 / 0.08 | 0 | 17.14 | 31,100 | 67/197 | 126/166 |
| Seed 3 | 80.5 / 19.4 / 0.06 | 0 | 17.24 | 31,600 | 67/197 | 125/168 |
| All hops double, 0.1 s before the measurement | 72.5 / 27.5 / 0.01 | 0 | 17.11 | 31,900 | 145/415 | 223/355 |
| A tenth of the nodes have doubled hops, seed 1 | 78.4 / 21.1 / 0.48 | 0.024 | 17.70 | 36,200 | 91/298 | 155/298 |
| Seed 2 | 77.8 / 21.9 / 0.25 | 0 | 17.69 | 36,300 | 89/308 | 152/248 |
| Seed 3 | 77.0 / 22.6 / 0.45 | 0 | 17.86 | 33,000 | 93/343 | 155/254 |
| 1% of the commits come from old clients | 80.6 / 19.4 / 0.03 | 0 | 17.16 | 34,300 | 67/199 | 126/169 |
| Those clients also read | 81.4 / 18.4 / 0.20 | 0.11 | 17.28 | 36,200 | 68/213 | 126/241 |
| 210,000/s, only old clients and no sequencer | 26.9 / 58.0 / 15.1 | 0.83 | 26.06 | 48,400 | 120/954 | 122/292 |
| 210,000/s, the sequencer has been cut off for 2 s | 26.1 / 60.4 / 13.4 | 0.40 | 25.79 | 47,100 | 118/901 | 121/290 |
| It returned 1.2 s ago | 83.9 / 16.1 / 0.02 | 0 | 16.82 | 22,700 | 64/193 | 126/163 |

The target of 17 messages is missed by about 1%. The pauses beside slow nodes came from three reads that used all nine rounds. Each saw commits whose origin tickets were up to 65 ms above the snapshot,
probably those of slow nodes that did not order them. A longer limit on the duration of unordered rounds changed nothing.

**Real processes.** Three nodes ran `boards` for 100 clients on 50 shards, behind proxies of 10 ms, on three or four cores of an idle machine. Both releases ran at the same time, three times. No run had a violation.

| 750/s | One round, % | Read p50 | Commit p50 |
|---|---|---|---|
| 0.4.0 | 31; 33; 33 | 110; 96; 93 | 132; 105; 102 |
| Now | 99.1; 99.2; 99.1 | 56; 46; 45 | 125; 98; 95 |

The next runs offered 2,500/s, which took 2.1 to 2.7 of the four cores, and 2.5 to 3.1 with 0.4.0. They count the calls that touch no failed shard, in the 5 s of the fault and the 5 s after it.

| Fault | Release | Failed calls | Read p99 | Commit p99 | One round afterwards, % |
|---|---|---|---|---|---|
| Shard 0 is cut off | 0.4.0 | 183; 1; 0 | 3,452; 1,653; 2,101 | 4,321; 1,377; 2,260 | 58; 48; 46 |
| | Now | 1; 1; 1 | 2,580; 1,746; 1,914 | 3,176; 1,339; 1,637 | 89; 90; 92 |
| Its leader is killed | 0.4.0 | 218; 0; 0 | 2,318; 1,048; 910 | 3,874; 1,922; 1,049 | 74; 56; 57 |
| | Now | 0; 0; 0 | 530; 331; 292 | 1,557; 744; 685 | 99; 99; 99 |

The first run of 0.4.0 was overloaded before the fault. A cut of shard 0 also blocks the keys whose undecided versions have their status there, in both releases.
That probably explains the single failures: the cut lasted as long as the timeout. In two further runs with a timeout of 10 s, no call failed, and the slowest read took 5.1 s.

## Safety argument

**Overlapping queries** change only when a query is sent. Each answer still raises undecidedAtTs to the readTs of its own query, in any order of arrival.
A query that has been retransmitted is not overlapped, nor is one to a shard whose round trip exceeds 100 ms. My first version lacked that limit, and `TestStatusQueriesDoNotGrowWithBacklog` failed.

**A commit bound b** says only that the attempt's commitTs, if any, is above b.

1. If the cached record is COMMITTED, no other commitTs is possible for that ID, and b is just below it.
2. Otherwise b satisfies the conditions of R2's local answer: the record is PENDING for this attempt in this epoch, so no earlier owner's CAS can apply; b is at most the clock, and below a commit CAS in flight, so this agent issues only higher timestamps;
   and b is at most the stored ceiling, so a later owner does too (O2). None of this needs an ownership check after b was chosen.
3. A record that a delayed CAS has recreated would make b false, exactly as it makes the answer "undecided" false. The same answer triggers O6, and the read is then not extended.

b says nothing about real time: the attempt may be acknowledged above b before the key's agent receives the reply, and b may exceed the timestamp of a read that arrived after the query was sent.
So b never counts as a refresh (`R2.boundAsRefresh`). The read has already refreshed every version at r, and b only shows that none commits between r and validUntilTs.

**The extension up to the next commit.** The states are those at r. Every write above r is folded, committed, undecided or not yet prepared. The first two have known timestamps while the history reaches r,
the third a lower bound, and the last commits above the clock or waits for validUntilTs, as before. The origins and tickets of the reply cover the same writes, since the range contains no other.
