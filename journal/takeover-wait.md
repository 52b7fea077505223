# Takeovers moved all clocks

## Problem

On 400 noisy machines, an overload raised the requests per completed transaction from 6.9 to 17.6. Per node and second, at half load and in the overload:

| Path | Half load | Overload |
|---|---|---|
| O1 takeover | 0.03 | 0.05 |
| O2 reply waited for the ceiling | 3 | 304 |
| C5 commitTs above max | 0.6 | 40 |
| G9 overwritten version dropped | 0.3 | 42 |
| R4 state no longer available | 1 | 257 |

**The first guess was that latency had outgrown fixed windows. That was wrong for these four.** G9 needs a commit 1.5 s of logical time after a Prepare, and it also ran during the preload, when a commit took 0.1 s.
So the logical clocks ran faster than time. A successor starts at its predecessor's ceilingTs (O1), which is 1 s ahead, and up to 17 s on a node with a slow store. Leaders leave exactly those nodes.
Each jump reaches all shards, where it passes the stored ceiling (O2), ends the guards and commit windows (C5), and lets G9 discard the states that reads need (R4).
The run recorded no clock, so its jumps are inferred. The counter "O9 takeover moved the clock" now shows them.

## Measurements

A copy of the scale model replaced random agents, with a gap of 0.1 s and no announcement. Options: `--rate 6000 --hot-key-factor 10 --shards 200 --clients 20 --hop 40ms --queueing 30ms --stall 150ms --stall-interval 3s`, 4 s, one seed, with a fixed limit of 4 s on the wait.
Without takeovers the model has none of these symptoms, although a commit takes over a second. Paths are per 1,000 transactions.

| Takeovers per second | Successor | Failed calls | O2 | C5 | G9 | R4 | Commit p50 / p99, ms |
|---|---|---|---|---|---|---|---|
| 0 | | 0.02% | 16 | 0.7 | 0 | 0.3 | 1,119 / 2,810 |
| 0.5 | Moves its clock | 6.0% | 102 | 24 | 6 | 112 | 1,489 / 4,852 |
| | **Waits** | 0.3% | 18 | 0.9 | 0.3 | 1.4 | 1,388 / 4,222 |
| 2 | Moves its clock | 10.9% | 224 | 48 | 22 | 152 | 1,465 / 4,927 |
| | **Waits** | 0.4% | 16 | 0.7 | 1.2 | 2.7 | 1,178 / 4,047 |

## Options

| Option | Result |
|---|---|
| Longer windows | Not built. They raise the ceiling, and so the jump. |
| Announce the handover | Exists, and gave 0.9% failed calls at 2 per second. It does not cover elections, stalled disks, or what a slow store adds to the ceiling. |
| The successor answers nothing until its clock is there | Rejected by arithmetic. A key with 5,000 writes per second has an undecided version on nearly every status shard, so each wait would block it. |
| **It answers only Status requests (O9)** | Chosen. [ownership.md](../docs/internals/protocol/ownership.md) has the safety argument. |
| It also serves reads | Not built. V3, N5 and the feeds would each need a new argument. |

## When to wait

The first version waited in every cluster of 160 shards. On six local nodes with 160 shards, `bench --scenario kill` then had an outage of 0.95 s instead of 0.16 s, on a sixth of the shards (one run each, on shared cores).
A jump costs the commits in progress one more attempt, which is little if they are fast. The model with `--rate 4000 --shards 1000`, no stalls, and two takeovers per second:

| Hop, ms | Commit p99, ms: jump; wait | Read p99, ms: jump; wait | Aborted versions per 1,000 transactions: jump; wait |
|---|---|---|---|
| 1 | 46; 50 | 36; 46 | 4; 5 |
| 3 | 177; 179 | 101; 117 | 4; 2 |
| 7 | 283; 246 | 191; 204 | 21; 2 |
| 15 | 436; 378 | 402; 404 | 37; 2 |

So an agent waits for at most 64 round trips of its node's status queries, and only if a node has at most a 32nd of the shards. With 40, gaps of 2.5 s still jumped at round trips of 50 ms.

## Handovers off a slow store

An announced handover kept all that a slow store adds to the ceiling: 3.1 s at writes of 0.5 s. It now keeps two writes, and the handover waits for the rest while the old agent still serves.
In the model, a shard's store became slow 2.5 s before its announcement, 1.5 times per second (`--hop 25ms --queueing 10ms --rate 9000 --hot-key-factor 5 --shards 400`; two seeds).

| Write, s | Each row adds | Sum of the jumps, s | Requests per transaction | Failed calls, % | Commit p99, ms |
|---|---|---|---|---|---|
| 0.4 | | 19; 13 | 13.4; 10.6 | 0.29; 0.02 | 4,263; 2,200 |
| | The wait | 0; 0 | 11.3; 10.5 | 0.14; 0.07 | 3,911; 2,926 |
| | The lower ceiling | 0; 0 | 10.6; 10.4 | 0; 0 | 1,711; 1,105 |
| 0.8 | | 27; 19 | 13.8; 10.8 | 0.31; 0.17 | 4,086; 2,956 |
| | The wait | 23; 18 | 13.2; 10.8 | 0.22; 0.19 | 3,829; 2,999 |
| | The lower ceiling | 0; 0 | 11.4; 10.9 | **1.13**; 0.16 | **4,532**; 2,386 |

The worse run was not examined. Its slow shards keep their leader for up to 2 s longer.

**Cost.** In such a cluster, the keys of a shard are unavailable for up to 1 s longer after an unannounced takeover, and up to 4 s after one from a slow store. An election has already used part of that time.

**Two mistakes of the first version.** A pin request was checked against feeds that had not started, and ended its consumer (3 of 6,000 seeds). In the model, the first request after a takeover came from a writer whose clock was 0, and ended the wait.

With the wait forced on four local nodes with 160 shards, 40 s of `bench --faults kill,kill-all,pause,cut-shard,partition --feed-consumers 1` had no violation in 16,625 transactions.

## The curve

These changes and [the longer timeouts](slow-round-trips.md) together, with the options of the first table, one unannounced takeover per second, and two seeds. Hops of 7 ms have no stalls.

| Hop, queueing, ms | Commit p50, ms | Requests per transaction: before | After | Failed calls, %: before | After | Commit p99, ms: before | After |
|---|---|---|---|---|---|---|---|
| 7, 0 | 130 | 9.3; 9.4 | 9.3; 9.4 | 0; 0 | 0; 0 | 177; 191 | **224**; 189 |
| 20, 10 | 550 | 11.0; 10.4 | 10.4; 10.1 | 0; 0 | 0; 0 | 2,465; 1,489 | 1,418; 1,064 |
| 40, 30 | 1,200 | 12.3; 11.5 | 11.3; 11.6 | 0.67; 0.14 | 0.13; 0.08 | 3,607; 3,594 | 2,628; 3,441 |
| 60, 50 | 1,800 | 13.2; 11.9 | 12.4; 11.7 | 15.8; 5.0 | 11.7; 2.8 | 4,639; 4,637 | 3,961; 4,159 |

The cost still grows by a quarter, mostly from ReadAt and status queries: slower commits leave more undecided versions.

## Not kept, and not done

- **A ceiling ahead of long guards** (50e87167, reverted). The guard of a slow writer (C13) waits for its own write of the ceiling, which O2 counts 230 times per 1,000 transactions. Raising it earlier left 12, but saved only 0.5% of the CASes and no latency.
- **Leases (Q4).** The model runs no closures, so their 20 expiries per node and second were not examined.
- **The first seconds of a node.** Its mean round trip starts at 0 and needs about 30 queries, so an early takeover still jumps.
- **A node without any status query** counts as slow, and waits. A model that tested 42 nodes with 6 ms commits found that one kill then delays commits by up to 0.79 to 0.89 s instead of 0.31 s, with no failure. It is kept, since a restarted node of a slow cluster looks the same.
- A run on 400 machines.

That review also found that a handover planned during the wait took its delay from a clock of 0, and so used the cluster's age. `TestHandoverDelayOfAWaitingSuccessorExcludesTheAgeOfTheCluster` fails without the fix.
