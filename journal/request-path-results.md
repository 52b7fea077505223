# The request path against its targets

The first section is the latest. The others have the alternating runs after the [Raft partitions](raft-partitions.md), the [agent's hash tables](protocol-cache-misses.md) and the [reported queueing](reported-queueing.md).
Latencies are p50/p99 in ms, and cells are the range of three runs. **Latency on separate machines is better than the release's. CPU per transaction at high load is worse.**

## d3d5540f against 8b23ec4e

`boards` with 60,000 keys on six nodes of an idle 32-core VM, in three alternating, checked runs of 2.5 s. Cells are the median and the range. Each linked entry has the gain of each change by itself.

| Load | 8b23ec4e | d3d5540f | Target |
|---|---|---|---|
| [A killed node](immediate-elections.md) at 6,000/s: p99 of the affected commits | 135 (122-148) | 35 (31-61) | No worse: met |
| [One caller](latency-bound-callers.md): read p50 | 0.84 (0.81-0.94) | 0.39 (0.35-0.41) | 0.55 times: 0.46 |
| The same: commit p50 | 2.95 (2.70-3.18) | 1.77 (1.69-1.80) | 0.75 times: 0.60 |
| 32 callers: done/s; per core | 5,846 (5,422-5,895); 726 | 9,108 (9,073-9,335); 714 | |
| The same in `benchmarks/compare`, for 2 s. PostgreSQL did 11,441 (9,756-11,549). | | 10,151 (9,342-10,602) | Its rate: **0.89 to 0.96** |
| 2,048 callers: done/s | 48,810 (46,976-54,938) | 48,381 (45,486-52,172) | No worse: within the noise |
| [4,500/s](paced-admission.md#further-attempts-at-4500s): per core | 570 (559-577) | 957 (950-979) | 2 times: **1.68** |
| The same: commit p50 | 7.4 (7.0-8.1) | 8.0 (7.8-8.2) | No higher: **missed** |
| The same: commit p99 | 13.7 (12.4-25.6) | 15.5 (15.0-16.1) | No higher: **missed** |
| 9,000/s with `--cache-mib=8`: commit p99 | 23.6 (19.4-31.7) | 29.6 (26.9-32.5) | No worse: **missed** |
| 64 nodes at 9,000/s, one run of 3 s: per core; commits | 344; 80/360 | 388; 33/72 | 2 times: **1.13**, on a saturated machine |
| 256 callers, 20,000 keys, 1 s: the library | 22,713 (21,584-23,664) | 26,386 (24,024-28,060) | |
| The same through gRPC; its share of that | 20,231 (19,041-21,741); 0.89 | 18,644 (16,454-18,704); 0.68 | The same share: **missed** |
| The same through JSON | 17,249 (16,351-19,114); 0.76 | 18,163 (17,779-18,194); 0.69 | The same share: **missed** |
| 4 callers, 1,000 keys of 10 B, 1 s | 266 (219-268) | 302 (277-327) | No worse: met |

- 93ea65b9 had 1.84 times per core at 4,500/s, on another VM and with longer runs. I did not find out whether the difference is a regression, for example by io_uring.
- gRPC is 8% slower than in the release, with 25% more transactions per core. I did not find the cause. Its callers probably do not count as latency-bound, because they spend much of their time outside the library.
- The other shapes of `width.sh` were not run, and the run of 64 nodes did not record whether the clients used relays.
- [An idle node with 1,000 shards](quiescent-shards.md#idle-agents) takes 3.6% of a core on a busy host, against a target of 5%.

## 12 two-core nodes, 49de67c

One six-core client ran `jubilee bench --workload boards --keys 240000 --clients 1`, with phases of 5 to 8 s. The null system, this build and the release alternated. The runs were not checked.

| Offered | Null system | 49de67c | e4c8eb3 |
|---|---|---|---|
| 9,000: commits | 17-22/43-55 | 27-30/66-87 | 39-46/72-100 |
| 9,000: reads | 9.5-12/26-35 | 15-17/41-59 | 16-20/34-54 |
| 15,000: commits | | 38-41/104-120 | 48-54/111-175 |
| 18,000: commits | | 45-46/118-198 | 59-65/161-191 |
| 24,000: commits; failed | | 71-219/359-980; 0, 0, 4,526 | 46-199/572-948; 0, 1,259, 57,025 |

Within each round, the medians were 1.3 to 1.8 times the null system's, and the p99 1.2 to 2.3 times, against a target of 1.4. A p99 of 100 ms ends below 15,000/s, against a target of 24,000.

## One 32-core machine

`jubilee bench --workload boards --coordinators 0 --keys 200000`, for 3 to 5 s, checked. The host disturbed one run of each of the first two builds.

| Load | e4c8eb3 | b363945 | `baseline`, against 8cbda41 |
|---|---|---|---|
| 10,000/s: per core | 924-995 | 1,059-1,167 | 480-545; 1,096-1,139 |
| 10,000/s: commit p50 | | | 19-35; 8.7-9.7 |
| 30,000/s: per core | | | 593-892, saturated; 2,164-2,201 |
| 60,000/s: per core, without the disturbed run | 2,801-2,915 | **2,555-2,752** | |
| 2,048 callers: done/s; per core | 51,691-79,424; 2,649-3,470 | 49,028-71,939; 2,500-2,931 | |
| 32 callers: done/s | 6,049-7,095 | **5,677-6,279** | |
| 4 callers, 1,000 keys of 10 B: reads/s; commits/s | 681-959; 175-210 | **653-745; 117-192** | |

The wide transactions use less CPU than in the release, but fewer cores. I did not find which stage is serial. In one pass of `benchmarks/width.sh` through the library on a busy machine, the other shapes were between 0.83 and 1.6 times the release's rate.

### What batching can buy

| Partitions; `max_cycle_interval` | 60,000/s: per core; commit p50 | 2,048 callers: done/s; per core |
|---|---|---|
| **8; 0.75 ms**, the default | 2,546-2,601; 21-22, and one run that fell behind | 62,121-72,842; 2,504-2,865 |
| 2; 0.75 ms | 2,570-2,786; 19-24 | 72,684-77,962; 2,861-3,046 |
| 8; 3 ms | 3,440-3,592; 55-57 | 43,948-47,196; 3,924-4,237 |
| 8; 8 ms | Serves only 40,000/s | 34,725-36,291; 4,127-4,301 |

So no interval reaches 5,000 per core, and each step toward it costs more latency than the targets allow. The default stays, and an operator who pays for CPU can set 3 ms.
Two partitions may suit a node with 15 replicas better than eight. The difference is near the noise, so the rule was not changed.

### Overload through the library

`benchmarks/overload.sh ./jubilee ./apiload cluster library`, alternating with 76ff07d.

| Times the peak | Goodput of 8cbda41, % | Its call p50; that of 76ff07d | Its refusal p99 | Its last refusal after the excess, s |
|---|---|---|---|---|
| 2 | 94-111 | 237-912; 602-1,588 | 3-**121** | 0.1, 0.2, 1.0 |
| 10 | 89-102 | 295-438; 413-2,359 | 30-**160** | 0.4, 0.5, **1.9** |

A refusal p99 above 50 ms is always within 41 ms of the generator's own lag.

## Open

**A paused node.** The target is 1.5 times the p99 of the others, at 70% of the peak. In the one pair of runs at 42,000/s that the host did not starve, commits went from 30 to 139 ms, and from 63 to 710 ms in the release. This is not profiled.

**The return of a shard that was cut off.** Calls wait for it for up to 5 s, and are then all sent, outside the windows. Near the peak that overloads the cluster for seconds: 80,392 healthy calls were refused after a cut of 5 s at 42,000/s,
on a disturbed host, against none in the release's run before it. At 32,000/s on a slower machine, one run each, aceea5d refused 6,705 and the release 1,727. One node then had 9,058 requests in a window of 7.
Leaving the replayed requests out of the window and its samples gave 2,525, which decides nothing, and is not kept. They should probably pass admission again.

**The [results page](../docs/performance.md)** was measured while its machine was about a third slower than for bbd341e, with no steal time: the same PostgreSQL did 8,129/s instead of 12,345. At bbd341e, the machine held 60,000/s
for 300 s at 2,686 per core, with commits of 19.6/92 and 0.05% refused. A run of b363945 between the two did 51,669/s, and fell behind in its first 100 s, while other programs ran.
