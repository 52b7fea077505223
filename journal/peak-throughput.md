# What bounds the peak of one machine

## Problem

[The cheaper cycles](cycle-pacing.md) gained 1.8 times per core at 4,500 transactions/s, but the peak of `boards` on a 32-core VM did not move. At that peak a quarter of the cores
were idle, so I expected a serial stage. **There is none, and no change below moved the peak.**

Unless stated, a figure is one checked run of 3 or 4 s: `jubilee bench --workload boards --keys 100000 --closed-loop N` on an otherwise idle VM with six nodes and 30 shards.
CPU is µs per transaction on the nodes plus in the benchmark's process. Equal runs differed by 15%, and more with steal time.

## No stage is serial

| Suspect | Test | Result |
|---|---|---|
| None | 512; 1,500; 2,048 callers | 35,000; 58,000; 60,000/s, with 279 + 92; 270 + 112; 279 + 118 µs |
| The disk | Data in `/dev/shm`, 4,096 callers | 56,149 against 57,581/s. `commits`: 32,810 against 34,085/s. |
| The clients' loops | 8 clients instead of 2 | 47,319/s, with steal time. `commits`: 32,040/s. |
| A hot shard | Profile labels for each agent | The busiest took 27% of a core, and the eleventh 22%. |
| A stage of the loop | `jubilee_cycle_wait_seconds` | No stage waited over 1 ms on average. |
| The collector | Its threads in the profile | 4% for marking, 2% for sweeping. `GOGC=800` lost 40% to page faults. |
| Admission | Failed calls in the closed loops | None. Waits at the windows were not measured. |

## The cores are not 32 cores

Two small programs measured the VM.

- A loop of independent additions takes 373 ms on one thread, 525 on 16 and 666 on 32. So the VM computes as much as **18 cores**, and the 24 that are busy at the peak have nearly all of that.
- A cache line passes from core 0 to eight others in 33 to 56 ns, and to the other 23 in **180 to 270 ns**. The VM has four level-3 caches, and reports one. So the kernel moves threads freely among them.

The same code therefore costs very different amounts:

| Cluster | Transactions/s | Busy cores | CPU |
|---|---|---|---|
| Three nodes and the client, confined to four cores | 19,655 | 3.4 | 118 + 55 |
| Six nodes with `GOMAXPROCS=2`, so each loop has one thread | 37,435 | 8.7 | 155 + 78 |
| Twelve such nodes | 55,019 | 17 | 202 + 108 |
| Six nodes whose cycles overlap | 60,440 | 24 | 279 + 118 |

**The peak is bound by CPU.** The last two rows suggested that a node loses a quarter of its CPU by running on many threads.

## Above the peak

With 8,192 callers the cluster did 41,194/s at 441 + 156 µs, and an open loop of 60,000/s fell to the same rate. Conditions waited 0.64 times per transaction instead of 0.04,
and agents answered 8.0 status queries instead of 1.0. Those counts are for 6,000 callers against 1,500. I take this for data contention, since so many calls use a large share of 100,000 keys. `boards-low-skew` behaves alike.
With the default of 1,200,000 keys, 4,000 callers had a commit p99 of 263 ms, against 695 ms. So a test of overload needs the default.

## Lanes: not kept

cc35e520 has them, and 39af3b0e reverts it. Above 90% of a core, the agents and partitions left the cycle for *lanes*: as few threads as their load needed, balanced every 100 ms.
The driver kept the connections and the log, with an interval of 250 µs.

A prototype with five fixed lanes took 268 to 307 µs on the nodes at the peak, against 313 and 318. Locking its threads, or giving an agent the lane of its partition, changed nothing.
Two nearly saturated lanes took 250 µs, so I built the version with few busy lanes.

Three rounds of checked runs with 200,000 keys, of 2.5 s per load. Cells are medians. Latencies are the commit p50 in ms.

| Variant | 25,000/s: per core; commit | 1,500 callers: done/s; per core |
|---|---|---|
| Overlapping cycles, unchanged | 2,088; 14.3 | 56,917; 2,527 |
| A lane is added at a utilization of 60% | 1,785; 16.6 | 57,040; 2,516 |
| At 80%, as committed | 1,888; 16.9 | 55,077; 2,652 |
| At 95% | 2,294; 21.3 | 54,259; 2,731 |
| 80%, with Raft's tasks between any two agents | 1,924; 16.2 | 53,890; 2,669 |
| 80%, with only the agents in lanes | 2,282; 17.2 | 57,678; 2,542 |
| 80%, and the clients' connections in lanes too | 1,906; 16.7 | 55,447; 2,536 |
| 80%, with an interval of 750 µs and admission every 2 ms | 2,580; 25.5 | 46,845; 2,863 |

Every variant that saves CPU pays for it with latency or rate, as a [longer interval](request-path-results.md#what-batching-can-buy) does without 370 more lines.
**My guess that affinity would recover a quarter was wrong.** Probably a lane that sleeps wakes on any core, and each message still crosses from the driver and back.
The twelve single-threaded nodes have neither cost. Matching them needs a connection per lane, which changes routing and multiplies the packets.

A run with lanes forced on, under faults and the race detector, found a panic that the unit tests had missed. A worker that was replaced before its first run took a task that its successor had counted.

## The rest is flat

A profile of three nodes at 10,000/s, 50 s into a run with 600,000 keys and status deletion. Each sample counts for the innermost package of this project or of Raft, with its system calls and allocations.

| Package | Share | Its largest part |
|---|---|---|
| Agent | 22% | 0.9% |
| Engine | 18% | 14% in the table of records, spread over seven functions |
| Transport | 11% | 5.3% in system calls |
| Partitions and replicas | 11% | 0.9% |
| Messages and records | 8% | 1.5% |
| Runtime threads | 6.5% | 2.5% for sweeping |
| etcd's Raft | 3% | 0.6% |

| Change, by itself | Measurement | Kept |
|---|---|---|
| Proposals find a key by the hash of its lookup, not in up to seven Go maps | The search fell from about 1.6% to 0.6% of a node, in two profiles of different runs | Yes |
| A Prepare reply is one allocation | 13 allocations per commit became 4 | Yes |
| The entries of an append share one allocation | 14 became 11 | Yes |
| A read of a hot key allocates no closure unless it is a page | It was 3% of the allocations of saturated `boards` | Yes |
| The same for status queries, lock indexes and held responses | No change beyond the noise | No |
| The arena's chunks have 256 KiB, and their table 8 bytes each | 594 ns per write instead of 608, and less in five of six pairs | No: under 1% of a node, for more unused memory |
| That, with prefetches of whole records; also of the next free cells | 575; 598 ns | No. [An earlier attempt](protocol-cache-misses.md#what-did-not-help) found the same. |

The arena's figures are medians of six runs of a temporary benchmark: 15 shards of 40,000 keys, with batches of eight writes that grow or shrink a record.

### Allocations

`commits` at 750/s on each of three nodes makes 510 to 630 allocations per commit, depending on the batches. etcd's library makes at least 145, and our conversions of its messages about 60.
At saturation on six nodes it is 290. **The target of 200 is missed.** It needs [a Raft core of our own](raft-partitions.md#a-raft-core-of-our-own-not-kept), and then a rewrite of the decoders.

The count matters less than the bytes: 46 KB per transaction of `boards`, which pass through memory that is in no cache. Encoded records are 13% of them, the followers' copies
of records above 4 KiB 11%, and received entries 11%. [Reusing such buffers](cpu-per-transaction.md#memory-traffic) has gained nothing before.

## What 80,000/s would need

No run here compares the steady state with 8b23ec4e, or searches for the highest rate within the limits. With 1,500 callers, 57,000/s had a commit p99 of 82 ms, which exceeds them.
With nothing shared, a transaction takes 173 µs, so 18 cores bound this VM at about 100,000/s. At 80,000/s within the latency limits, the work itself must fall by a third or more.
The remaining candidates all change the protocol or recovery: no rewrite after a Resolve, followers that apply only the last write of a key, and fewer shards per node.
