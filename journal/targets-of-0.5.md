# The targets of 0.5.0

Each row has its verdict, its figure, and the entry with its runs and command. Ratios are to release 0.4.0 (8b23ec4e). Latencies are p50/p99 in ms.
A figure belongs to the commit that its entry names. The sections on CPU, on 400 nodes and on the final check are of the final code, or within a few commits of it.

**The features are built, and no check found a wrong answer. Most targets of throughput and scale are missed.**

## Losses and wrong answers

| Target | Verdict |
|---|---|
| Nine known losses, wrong answers and leaks are closed, each with a test and a second model's attempt to break it | Met: [review](review-of-0.5-safety-fixes.md). The cases outside the fault model [stay listed](../docs/known-issues.md). |

## Reads in two rounds

`go run ./internal/verify/scalemodel`; [runs](overlapping-queries.md). The model has no processor costs. On 400 saturated VMs, only 55% of the reads took one round.

| Target | Result | Verdict |
|---|---|---|
| Model: 80% in one round, under 0.1% in more than two | 80% | Met |
| Read 70/220; commit p99 180 | 67/197; 163 to 168 | Met |
| No paused commit; 17 messages; 33,000/s on the busiest shard | None; 17.2; above it with one seed of three | Met; **missed**; **missed** |
| Under 2% paused with doubled hops, slow nodes or fallbacks | Above it with slow nodes, with one seed of three | **Missed** in that run |
| 100 clients behind proxies: 95% in one round; commit p50 at most 10% higher | 99%; lower | Met |
| `hot-list` with hops of 14 ms: 15,000/s; 80% of that in an overload | 15,100 on three nodes, 13,600 to 14,800 on six; 86% or more ([runs](hot-key-ceiling.md)) | **Missed** on six; met |
| The sequencer is cut off: no failure on healthy shards; p99 at most 1.2 times | One failed call per run; 0.7 to 1.1 times | **Missed** by that call; met |

## CPU and peers

`benchmarks/measure.sh BINARY SECTION...`; [the full table and all runs](final-timing-of-0.5.md#targets).

| Target | Result | Verdict |
|---|---|---|
| 4,500/s: twice per core, with no higher commit latency | 1.77 times; 7.7/15.2 against 7.1/12.2 | **Missed** |
| Saturated: 1.5 times per core; 80,000/s within the limits; `commits` 1.6 times | 1.07 times, in one pair; below 40,000/s, where the release keeps the limits; 1.01 times | **Missed** |
| 32 callers: as fast as PostgreSQL | 0.89 | **Missed** |
| One caller: reads in 0.55 and commits in 0.75 of the time | 0.39; 0.52 | Met |
| 1,000 clients: 0.8 of the peak with 16 | 0.70 | **Missed** |
| 1,000 idle shards: 5% of a core | 3.8% | Met |
| 200 allocations per commit | [510 to 630](peak-throughput.md) | **Missed** |
| Nothing gets worse | The share of JSON, values from 512 KiB, the latency with a small cache, and the commit latency at 40,000/s (25/69 against 16/39) did | **Missed** |

## Degraded networks and disks; zones

[degraded-service.md](degraded-service.md) and [correlated-failures.md](correlated-failures.md) have a verdict for each row, with its command. These were missed:

| Target | Result |
|---|---|
| Random delays: p50 at most 1.5 times that of a constant delay | With 100 clients, up to 1.7 times on a busy host |
| Syncs slow from 1 to 50 ms: 0.1% refused | None at 4,000/s, but [9 and 18% at 6,500/s](final-check-of-0.5.md#findings) |
| A paused zone: worst second 1 s | Met in three runs of six |
| Twice the peak: p99 of admitted calls at most 5 times normal | 1.1 to 8 times with 16 clients, and seconds with 1,000 |
| Seven mechanisms of flow control; items load by chunk | 11; not built |
| A third fewer lines of recovery | 390 more |
| Five replicas resume by default after a power loss with one node gone | Only with `--assume-no-disk-rollback`; [it is impossible otherwise](five-replicas.md) |
| A shard serves within 10 s of `accept-loss` | Only up to a few GB per node |
| A zone's return on 99 processes fails 0.1% | 0 to 2.2%, and more on a saturated host |

## 400 nodes and 1,000 clients

`benchmarks/multi-machine`; [the run](400-nodes-after-the-hot-key-fixes.md), on VMs where the null system lost 1.2%, and [its rehearsals](hot-keys-on-42-machines.md) with the same load per node and hot keys.

| Target at 300,000/s | 400 nodes | 42 quiet VMs, under a minute | Verdict |
|---|---|---|---|
| `boards` for 6 minutes: 0.01% failed | 11% in 20 s; 37% when repeated | 0 | **Missed** |
| p99 at most 1.5 times the null system's | 4.5 s; the null system lost over 1%, so it has none | 709 against 350 on other quiet VMs | **Missed** |
| `commits` for 2 minutes: 0.1% | 54% in [the first run](400-nodes-with-1000-clients.md); now 0.24% at 99,000/s | 0 | **Missed** |
| 600,000/s: 0.1% | 54% in the first run; not repeated | 23% | **Missed** |
| A zone's power loss: 0.1%; twice the p99 from 5 s on | 0.77% at 99,000/s | 10 calls; p99 up to 3.8 s | **Missed** |
| A cut-off shard and restarted clients: 0.1% | 1.0% at 99,000/s | 0.005% | **Missed** |
| An upgrade at 100,000/s: 0.01% | 19%, from 84 clients | 5.8% | **Missed** |

## Rolling upgrades, watches and feeds

| Target | Result | Verdict |
|---|---|---|
| An upgrade, reversal and finalization under checked load fail no call | `.ci/upgrade` passes | Met |
| Watches: delivery within three read latencies; 100,000 idle ones within 10% of a core and 1 GiB | About one; 1.9%; 848 to 1,012 MiB, and 1,260 after activity ([runs](watches.md)) | Met; the memory only while idle |
| 1,500 watchers cost the list's writers 10% | 8%, with a standard error of 7 points. A watcher of the whole list gets a snapshot only every 20 s. | Met within the noise |
| A feed costs 15%; lag p99 3 s; a consumer keeps up with `commits` | 16 to 20%; 1.4 s; up to 30,000/s ([runs](change-feed.md#measurements)) | **Missed**; met; met |

## Restores

`benchmarks/backup.sh`; [restores](parallel-restore.md), [continuous backups](continuous-backup.md#measurements) and [their cost](feed-segment-deltas.md).

| Target | Result | Verdict |
|---|---|---|
| A third of 12 to 15 core-seconds per GB | About 4 on one machine; 5.3 to 6.6 for a restore point; 6.0 to 6.3 on separate VMs | Met only in the first case |
| 15 MB/s per two-core node | 20.4 on three VMs, 12.4 on twelve | **Missed** on twelve |
| A rate in proportion to the nodes | 2.4 times for four times the nodes | **Missed** |
| A restore point is at most 60 s old | 3 to 22 s | Met |
| A continuous backup costs 20% | 14% at the median; 27% in one pair of three | Met at the median |
| 10 GB at two cluster sizes; selective recovery; object storage | Done; the last against SeaweedFS | Met; AWS itself is not measured |

## Large reads, credentials and scans

| Target | Result | Verdict |
|---|---|---|
| 5,000 busy cards in twice the idle time, with no failure | 1.39 to 1.82 times: `go run ./internal/verify/boardload` ([runs](referenced-keys.md)) | Met |
| Credentials cost 2%; a revocation takes 10 s | 1.3%, within the noise; 3 s with a paused node ([runs](service-credentials.md#load-and-cost)) | Met |
| A resumable, divisible key scan | [Built](key-scan.md#measurements) | Met |

## Code and manual

| Target | Result | Verdict |
|---|---|---|
| Mutations move with the code, and each is detected | About 890: `.ci/run mutation` | Met |
| `Agent` and `replica` have half of their 276 and 199 methods | 135 and 71. Embedded types promote about 67 more to `Agent`. | Met |
| No condition hides a write; the files that every change touches are split | 19 conditions of the agent call `waitFor…`, and two of the engine delete files. `message.proto` and `admin.proto` are whole. | **Partly missed** |
| The quick tests take 5 minutes on two cores; all checks 20 on 32 | 3 min 39 s to 4 min 57 s, once compiled; 14 to 17 minutes, and 23 beside other load | Met |
| The pages for users are no longer | 43,030 against 45,110 words, but [only by moving internals out of them](short-manual.md) | Met as counted |

## The final check

| Check | Result |
|---|---|
| [Histories under faults](final-check-of-0.5.md), with 66 nodes, five replicas, mixed releases, watches, feeds, PostgreSQL and etcd | No violation in over 2 million calls, nor in 75 million on 400 nodes |
| `jubilee simulate --seed 9000001 --seeds 1000000`, in 20 parts; 50,000 seeds of `tickets` from 8,100,001; 30,000 of `ordered-lists` from 8,000,001 | No violation at 5f0565d1. Only the store has changed since. |
| The store's simulations | No loss. One run of 2,051 missed a time limit: [a known issue](bug-absent-voter-misses-trusted-position.md). |
| The reproductions of earlier bugs and reviews | All passed, some adapted or repeated, except that of slow syncs and, by default, two of overlapping failures |
| [The data of four releases, the programs of 0.4.0, the README's commands and the installation](release-check-of-0.5.md) | Passed |
| [The baseline c968f6f, PostgreSQL and etcd](final-timing-of-0.5.md) | 3.4 times the baseline per core at 4,500/s. With 2,048 callers, 4.2 times PostgreSQL and 3.9 times etcd. |

Not measured: wrong clocks on real processes, and 400 nodes that have their cores to themselves.
