# Results up to release e4c8eb3

These are the figures and verdicts that the manual of e4c8eb3 published. They come from many builds, and "current" means that release.
[docs/performance.md](../docs/performance.md) has the present ones. The case names of `benchmarks/measure.sh` here and in other entries are those of its version in e4c8eb3.

## Hardware and method

- One otherwise idle VM with 32 AMD EPYC cores, 125 GiB of memory and one virtual disk. It runs the load generator and 6 storage
  nodes with 30 shards, three synced replicas, TLS and default settings. [benchmarks.md](../docs/benchmarks.md) defines the workloads.
- Each figure is the median of three runs, with their range; no timed run was dropped. Every history was checked, with no violation.
- **Only the open-loop `boards` runs and some fault runs last 30 s.** The others understate flushes, compaction and status collection.
- A run is *within limits* with commit p99 <= 50 ms, read p99 <= 25 ms and at most 0.1% failures. A *saturation* run offers more than
  the cluster serves and sheds what exceeds `--max-outstanding`: it shows throughput, and is never within limits.
- *Per core* is transactions per CPU second of all processes, including the load generator.
- A new VM is slow when it first touches its memory, so 48 to 80 GiB were written once before the runs on `ea9d64a`, `89ff122`, `871094a`, `99d4c15`, `01769ed`, `597aef0` and `5ba868c`, and 24 GiB before those on `c289722`.
- **The host was contended during the third run of each case on `5ba868c`**, with up to 29% steal time. Those runs count like the others.
- `benchmarks/measure.sh JUBILEE_BINARY CASE...` runs these commands by name. Sections name their commits, some of which are older than the current code.

[journal/measurements.md](measurements.md) has every run. [Other systems](#other-systems) has PostgreSQL, etcd and the classic design.

## `boards`

1.2 million keys, through the library. A run of 30 s contains flushes but **no compaction**: the first is due after about 70 s.

```sh
jubilee bench --workload boards --coordinators 0 --warmup 3s --duration 30s --rate RATE
```

| Commit | `RATE` | Transactions/s | Per core | Commit p99, ms | Read p99, ms | One-round reads, % | Runs within limits |
|---|---|---|---|---|---|---|---|
| `01769ed` | `50000` | 49,921 (49,891-49,993) | 3,038 (3,004-3,079) | 38.1 (36.2-38.6) | 19.7 (19.1-21.1) | 98.3 (98.2-98.3) | 3 of 3 |
| `01769ed` | `60000` | 59,866 (59,853-59,945) | 3,254 (3,137-3,421) | 41.0 (39.2-43.3) | 23.6 (21.2-23.8) | 97.7 (97.6-97.8) | 3 of 3 |
| `01769ed` | `50000`, one run of 120 s | 49,948 | 3,109 | 39.4 | 18.1 | | 1 of 1 |
| `99d4c15` | `50000` | 49,902 (49,894-49,989) | 2,588 (2,446-3,076) | 46.9 (34.6-50.0) | 26.9 (19.0-29.0) | 97.9 (97.7-98.3) | 1 of 3 |
| `99d4c15` | `60000` | 59,927 (59,927-59,928) | 2,553 (2,548-2,612) | 90.2 (73.4-114) | 53.9 (43.0-71.0) | 96.2 (95.9-96.4) | 0 of 3 |

**The speed of these VMs varies by a fifth, even with no steal time, and that decides whether the limits hold.** The two commits differ in nothing that should change
the cost of `boards`. The first row, the next two and the last two are from three VMs. The plot shows the last two.

![Commit and read p99 of boards against throughput](throughput-latency.svg)

Saturation of an older commit, alternating with the baseline c968f6f, the first complete version. The medians differ by a factor of 3.5, and 4.0 per core.
For `99d4c15` there are only two pairs of 5 s runs, on a host with 13 to 18% steal time: 2.7 times `baseline`, and 3.3 times per core.

```sh
jubilee bench --workload boards --coordinators 0 --warmup 3s --duration 10s --rate 100000 --max-outstanding 1000
```

| Commit | Transactions/s | Per core | Commit p99, ms | Read p99, ms |
|---|---|---|---|---|
| `baseline` | 18,670 (17,381-18,943) | 706 (675-714) | 167 (167-174) | 106 (104-118) |
| `89ff122` | 65,925 (63,725-69,100) | 2,849 (2,704-2,940) | 38.2 (36.1-40.1) | 22.3 (21.2-23.4) |

## Data beyond memory

The script gives each node its own memory cgroup, whose limit includes the page cache. At 320 MiB a node's default caches take 96 MiB, and it
holds about 1 GB of records. It needs root, and was run with cgroup version 1. No node was killed for lack of memory.

```sh
WARMUP_SECONDS=5 DURATION_SECONDS=15 benchmarks/memory-limit.sh JUBILEE_BINARY 320 \
  --workload boards --keys 3000000 --rate 60000 --max-outstanding 1500
```

| Commit | Transactions/s | Per core | Commit p99, ms | Disk reads/s | Read and written, MB/s |
|---|---|---|---|---|---|
| `d5a2e50` | 14,880 (13,297-15,906) | 587 (548-627) | 246 (233-275) | 44,329 (39,285-46,952) | 490 and 388 |

That is 23% of the cached 65,925/s. A transaction makes three disk reads, and the six nodes share one disk that serves about 55,000 a second when it does nothing else.
[The journal](data-beyond-cache.md) has larger limits, and the rate when the page cache holds every file.

## Interfaces

Commit `5ba868c`, at saturation with 2 coordinators on the same machine. `grpc` uses [`Execute`](../docs/api.md#execute) streams. A share is of the library's rate in
the same round. The library is a fifth slower here than in the `boards` saturation runs, on another commit, VM and key count, and a lower rate raises every share.

```sh
jubilee bench --workload boards --keys 200000 --warmup 2s --duration 5s --rate 100000 --max-outstanding 1000 --via VIA
```

| `VIA` | Transactions/s | Share in each round | Steal time, % |
|---|---|---|---|
| `library` | 52,618 (46,854-54,262) |  | 6, 2, 2 |
| `grpc` | 42,808 (33,586-47,324) | 91%, 90%, 62% | 1, 0, 9 |
| `grpc-unary` | 31,194 (25,922-31,842) | 67%, 61%, 48% | 2, 1, 12 |
| `json` | 32,903 (19,118-33,106) | 70%, 63%, 35% | 2, 2, 17 |

## 400 storage processes

Commit `5ba868c`, with 2,000 shards and no load. CPU time is sampled for 15 s, from 15 s after the start. Cells have the three runs in order.

```sh
benchmarks/idle.sh JUBILEE_BINARY 400 2000
```

| Until every shard serves, s | Per process | Percent of a core | Resident MiB |
|---|---|---|---|
| 4.1, 4.2, 9.5 | Median | 1.33, 1.33, 1.33 | 67, 67, 67 |
| | Maximum | 1.80, 1.87, 1.73 | 90, 89, 89 |

## Hot keys

Commit `597aef0`, and `5ba868c` for the rows with `--members`, whose third runs had 6 to 14% steal time. The rows marked † are of older commits: `871094a` with home IDs,
and `c77be54` with random IDs and `--duration 4s`. Half of the `hot-list` transactions are commits, and its list has 1,500 members by default.

```sh
jubilee bench --coordinators 0 --keys 100000 --warmup 2s --duration 5s --workload ARGUMENTS
```

| `ARGUMENTS` | Commits/s | Commit p99, ms | Read p99, ms | Runs within limits |
|---|---|---|---|---|
| `hot-list --rate 10000 --ids home` | 5,000 (4,972-5,036) | 14.3 (14.1-17.2) | 6.1 (6.0-7.2) | 3 of 3 |
| `hot-list --rate 10000 --ids random` | 5,006 (4,966-5,010) | 13.3 (12.2-15.2) | 6.8 (6.3-7.4) | 3 of 3 |
| `hot-list --rate 40000 --ids home` | 19,911 (19,890-19,974) | 40.3 (31.4-48.1) | 19.5 (13.7-20.9) | 3 of 3 |
| `hot-list --rate 40000 --ids random` | 19,992 (19,991-20,009) | 23.7 (23.3-30.0) | 14.4 (14.2-20.3) | 3 of 3 |
| `hot-put --rate 5000 --ids home` † | 4,986 (4,957-5,010) | 13.2 (12.6-18.8) |  | 3 of 3 |
| `hot-put --rate 5000 --ids random` † | 5,045 (4,969-5,054) | 16.2 (16.0-18.2) |  | 3 of 3 |
| `hot-put --rate 20000 --ids home` | 19,972 (19,898-20,089) | 27.5 (25.6-30.8) |  | 3 of 3 |
| `hot-put --rate 20000 --ids random` | 20,015 (20,003-20,024) | 62.9 (51.6-69.1) |  | 0 of 3 |
| `hot-list --members 100 --rate 90000 --max-outstanding 600` | 21,235 (17,281-21,568) | 28.7 (28.2-37.5) | 14.1 (13.5-16.8) | saturation |
| `hot-list --members 10000 --rate 90000 --max-outstanding 600` | 20,114 (13,842-20,238) | 35.5 (33.8-66.7) | 16.8 (16.1-32.0) | saturation |
| `hot-list --members 100000 --rate 90000 --max-outstanding 600` | 7,016 (4,532-7,030) | 156 (145-221) | 103 (90.8-169) | saturation |
| `hot-update --rate 3000 --timeout 20s --max-outstanding 4` | 301 (285-373) | 16.5 (12.8-18.3) |  | saturation |
| `hot-update --rate 3000 --timeout 20s --max-outstanding 1000` | 305 (276-322) | 3,310 (3,115-3,652) |  | saturation |

## Targets

Ratios are of the medians on this page and in [Other systems](#other-systems).

| Measure | Target | Measured | Verdict |
|---|---|---|---|
| `boards`, whole machine, within limits | 60,000/s | In all three runs on one VM, and in none on another | Met on a quiet host only |
| `boards` per core, within limits | 3,000 | Above it in every run within limits. At 60,000/s it is 37% of the [roofline](roofline.md), which excludes the load generator. The slower VM gave 85% of the target. | Met on a quiet host only |
| One-round reads in `boards` | 90% | At least 95% in every run of the first table | Met |
| gRPC, share of the library's peak | 70% | 90% with `Execute` and 61% with unary calls; see [Interfaces](#interfaces) | Met with `Execute`, except in the contended run; **missed** with unary calls |
| JSON, the same | 50% | 63% | Met, except in the contended run |
| `hot-list` at 5,000 commits/s | Commit p99 25 ms, read p99 15 ms | Below both in every run, with home and random IDs | Met |
| `hot-list` peak | 20,000 commits/s | Served within limits in all six runs | Met |
| `hot-put` at 5,000 commits/s | Commit p99 25 ms | Below it in every run, with home and random IDs | Met on older commits |
| `hot-put` peak | 20,000 commits/s | Served in all six runs. With random IDs the commit p99 exceeds its limit [while leaders move away from the hot node](hot-keys.md#the-tail-of-hot-put-with-random-ids). | Met, but **missed** with random IDs in the first 12 s |
| Peak at 10,000 members, against 100 | 70% | 95%; 80% in the contended round | Met |
| 100,000 members | Works | No errors, at 33% of the peak at 100. One read in 100 returns the whole list. | Met, but much slower |
| `hot-update` with 1,000 writers, against its best rate | 80%, no starvation | 97%, 86% and 101% of the rate with 4 writers; the slowest commit took at most 1.06 times the median | Met |
| `peer-mix` peak, against the best peer | 5 times | 3.7 times etcd in the median round, on a contended host | **Missed** |
| `peer-write` peak, the same | 5 times | 3.3 times etcd, the same | **Missed** |
| `peer-uniform` peak, the same | 2 times | 2.4 times PostgreSQL | Met |
| `peer-mix` per core, the same | 2 times | 2.2 times etcd and PostgreSQL | Met |
| `peer-write` per core, the same | 2 times | 2.6 times etcd | Met |
| `boards` peak, against the classic design | 2 times | 5.0 times; 3.4 times per core | Met |
| Data ten times the caches, under a memory cap | Half the cached rate | [23%](#data-beyond-memory), bound by the reads of one shared disk | **Missed** |
| Idle cost of 400 storage processes | Start in 2 minutes; 2% of a core and 150 MB each | Below each in every process and run | Met |
| Round trips at low load | A read in 2, a commit in 2 replicated writes | [Both as the target](slow-replicas.md), on separate machines | Met |
| One slow disk or follower | p99 within 1.5 times | [At most 1.04 times](slow-replicas.md), on separate machines at low rates | Met |
| A cut-off shard, for other transactions | 99.9% success, p99 within 1.5 times | Two failures in six runs; p99 at most 1.11 times | Met |
| Its errors and blocked keys | Errors name the shard; no blocked key | Every error named it; 0 to 9 keys stayed blocked | Errors met; blocked keys **missed** in five runs of six |
| A killed node | Serves in 1.5 s; other p99 within 2 times | At most 0.08 s and 1.11 times | Met |
| A paused node | The same | At most 1.1 s; read p99 3.9 times in one of the two uncontended runs | Outage met; p99 **missed** |
| After that node returns | No pile-up | No failure; commit p99 at most 1.12 times normal in the last third | Met, except in the contended run, which had failures before the pause too |
| Orphans | 95% of throughput, p99 within 1.5 times, settled in 2 s | At least 99%; at most 1.09 times; 1.26 s | Met |
| Killed clients | The same | 100%; at most 1.24 times, but 7.6 times in the contended run; 1.25 s | Met in two runs of three |
| Twice the peak rate | 80% goodput, bounded memory, quick refusals | See [Overload](#overload) | On `boards`, goodput **missed** in one run of three, and refusals are **slow**. Met on `hot-list`, at twice 45,000/s, which is below its saturation |
| `churn` for 30 minutes with a cut-off shard | Memory, disk and metadata level off | [The last run](bounded-metadata.md), on `99d4c15` | Met |

## Faults under load

Ratios compare the middle third of the run, which has the [scenario](../docs/benchmarks.md#scenarios), or its last third, with the first, for transactions that avoid the
affected shards. Each cell has three runs in order. Commit `597aef0`, and `5ba868c` for `client-crash`, whose third run had 13% steal time.

```sh
jubilee bench --coordinators 0 --keys 400000 --warmup 3s --duration 18s --workload ARGUMENTS
```

| `ARGUMENTS` | Throughput | Commit p99 | Read p99 | Commit p99 afterwards |
|---|---|---|---|---|
| `boards --scenario cut-shard --shards 102 --rate 20000 --ids home` | 1.00, 1.00, 1.00 | 0.89, 0.96, 0.86 | 0.88, 0.97, 0.85 | 1.00, 1.06, 0.91 |
| The same with `--ids random` | 1.00, 1.00, 1.00 | 0.96, 0.97, 1.02 | 1.01, 0.96, 1.11 | 1.08, 1.03, 1.06 |
| `boards --scenario orphans --rate 20000 --slow-writer-delay 2s` | 1.00, 1.00, 1.00 | 0.81, 0.99, 1.01 | 0.98, 1.03, 1.08 | 0.76, 0.90, 0.90 |
| `hot-list --scenario orphans --rate 10000 --slow-writer-delay 2s` | 0.99, 1.01, 1.01 | 1.09, 0.96, 0.83 | 1.08, 0.98, 0.99 | 0.93, 0.98, 0.84 |
| `hot-list --scenario client-crash --rate 10000` | 1.01, 1.00, 1.00 | 1.18, 1.05, 4.14 | 1.18, 1.24, 7.61 | 0.98, 0.84, 0.66 |

- In a cut of 6 s, 973 to 1,255 transactions that touched the shard failed, at most 6 ms after their deadline. Every error named the shard.
- At most 6, 2 and 0 healthy keys were blocked at a time with home IDs, and 4, 1 and 0 at the end of the cut. With random IDs it was 14, 3 and 2, and 9, 2 and 1 at the end.
- With 300 orphans a second, the oldest undecided version was at most 1.26 s old.
- Each killed client process had 293 to 300 commits in flight. The oldest undecided version was at most 1.25 s old.

### Loss and return of a node

`boards --rate 42000`, which is 70% of 60,000/s. `kill` and `wipe` ran on `a45562e`, and `pause` on `5ba868c`. The *catch-up* lasts from the node's return until every replica is current;
its ratio covers all transactions. `kill` adds `--duration 30s`, and `wipe` adds `--keys 1200000`. No transaction failed, except in the third `pause` run:
with 29% steal time it was overloaded before the pause, at a commit p99 of 931 ms, so its ratios say nothing about the pause.

| `--scenario` | Runs | Outage, s | Commit p99 | Read p99 | Commit p99 afterwards | Catch-up, s | Commit p99 in the catch-up | Largest node, MiB: before; after |
|---|---|---|---|---|---|---|---|---|
| `kill` | 3 | 0.06, 0.06, 0.08 | 1.08, 1.07, 0.83 | 1.11, 1.08, 0.95 | 1.10, 1.12, 1.00 | 4.4, 4.9, 4.5 | 1.22, 1.28, 1.15 | 819-842; 1,024-1,052 |
| `pause` | 3 | 0.91, 0.83, 1.1 | 1.92, 1.58, 0.78 | 3.94, 1.96, 0.79 | 1.02, 1.12, 0.41 | 2.3, 2.3, 1.1 | 1.17, 1.29, 0.43 | 822-955; 1,023-1,052 |
| `wipe` | 1 | 0.01 | 1.09 | 1.03 | 1.06 | 3.5 | 1.13 | 1,752; 2,151 |

### Overload

Commit `597aef0`, with the command above and `--scenario overload`. The middle third offers twice the rate, and every failure in it was a refusal. Each row is one run.
On `boards`, 65,000/s is already above the latency limits. On `hot-list`, 90,000/s is only 1.4 times the rate that the cluster served.

| Workload, rate | Transactions/s during | During/before | Commit p99 during, ms | Refusal p50; p99, ms | Failures afterwards | Largest node, MiB: before; during | Steal time, % |
|---|---|---|---|---|---|---|---|
| `boards --rate 65000` | 78,089 | 1.20 | 736 | 8.2; 369 | 2,385 | 914; 1,061 | 0 |
|  | 50,028 | 0.77 | 1,938 | 299; 1,391 | 79,936 | 930; 971 | 6 |
|  | 76,821 | 1.18 | 1,416 | 7.8; 1,105 | 6,307 | 922; 1,090 | 0 |
| `hot-list --rate 45000` | 67,757 | 1.51 | 218 | 0.15; 4.7 | 462 | 856; 908 | 0 |
|  | 56,182 | 1.25 | 247 | 0.16; 17.9 | 1,073 | 831; 852 | 0 |
|  | 64,509 | 1.44 | 199 | 0.15; 5.3 | 163 | 862; 915 | 0 |

Latency counts from the scheduled start, so it includes [the load generator's own lag](node-admission.md), which these runs did not record.
Through coordinators, [the caller must bound its calls](overload.md).

## Other systems

PostgreSQL 18.6 and etcd 3.7.4, on 12 server cores of the same VM. Cells are transactions/s. **The closed loops last
2 s** and have no latency limit. The per-core figure is that of a system's best loop. No checked run had a violation.

Commit `99d4c15` against etcd, the faster peer on these two workloads. **The VM's host was heavily contended**, from after the first run of Jubilee on, so
only the ratio within a round means anything, and the first round of `peer-mix` is unfair to etcd. Cells have each round's better loop, in order.

```sh
go -C benchmarks run ./compare --systems jubilee,etcd --workloads peer-mix,peer-write --repeats 3 --concurrencies 2048,8192 \
  --rate 1000 --duration 400ms --closed-loop-duration 2s
```

| Workload | Jubilee | etcd | Ratio | Ratio per core |
|---|---|---|---|---|
| `peer-mix` | 94,021; 29,094; 33,331 | 9,678; 7,941; 10,681 | 9.7; 3.7; 3.1 | 5.7; 3.4; 2.5 |
| `peer-write` | 15,999; 16,352; 18,346 | 5,162; 4,977; 5,160 | 3.1; 3.3; 3.6 | 2.1; 2.2; 2.5 |

Commit `c289722` against the classic design, with `--systems jubilee,classic --workloads boards` and the default concurrencies. Median and range of
three alternating runs, on an uncontended host:

| System | 32 in progress | 256 | 2,048 | Per core |
|---|---|---|---|---|
| Jubilee | 7,492 (7,072-7,539) | 21,810 (21,724-22,208) | 52,888 (46,444-55,283) | 3,461 (3,124-3,580) |
| classic | 5,860 (5,580-6,332) | 8,459 (8,213-8,561) | 10,673 (10,206-10,756) | 1,017 (949-1,025) |

The last comparison with both peers on a quiet host is of the older commit `89ff122`. Median and range of three alternating runs:

```sh
go -C benchmarks run ./compare --postgres-dir /tmp/postgres/bin --workloads peer-mix,peer-write,peer-uniform --repeats 3 \
  --rate 1000 --duration 400ms --closed-loop-duration 2s
```

| Workload | System | 32 in progress | 256 | 2,048 | Per core |
|---|---|---|---|---|---|
| `peer-mix` | Jubilee | 9,052 (8,780-9,133) | 28,029 (27,848-28,658) | 63,091 (62,967-69,911) | 4,066 (4,015-4,406) |
|  | PostgreSQL | 7,484 (6,749-8,053) | 7,759 (7,063-8,164) | 7,437 (7,119-8,318) | 1,881 (1,718-2,024) |
|  | etcd | 9,961 (9,188-10,580) | 22,294 (21,566-22,879) | 22,208 (22,067-23,558) | 1,888 (1,827-1,938) |
| `peer-write` | Jubilee | 4,866 (4,494-5,097) | 15,816 (15,361-16,779) | 35,217 (31,551-35,961) | 2,644 (2,419-2,705) |
|  | PostgreSQL | 2,221 (2,023-2,257) | 2,280 (2,202-2,456) | 2,383 (2,368-2,603) | 841 (817-858) |
|  | etcd | 7,731 (7,507-8,093) | 10,573 (10,050-11,319) | 10,547 (10,011-11,273) | 1,024 (965-1,075) |
| `peer-uniform` | Jubilee | 10,233 (10,044-10,270) | 36,448 (36,226-37,500) | 100,739 (99,822-104,602) | 6,220 (6,102-6,514) |
|  | PostgreSQL | 31,755 (31,681-32,543) | 39,772 (38,789-40,340) | 41,947 (39,177-42,906) | 2,702 (2,608-2,712) |
|  | etcd | 9,433 (9,352-9,561) | 18,307 (18,301-18,757) | 19,685 (19,643-19,839) | 1,677 (1,673-1,702) |

The older commit `b018436`, with `--duration 4s` and closed loops of 2 s. **Each row is one run**, so a difference of 20% may be noise. The best is in bold.

| Workload | System | 32 in progress | 256 | 2,048 | Per core | Open loop | Its commit/read p99, ms | Within limits |
|---|---|---|---|---|---|---|---|---|
| `boards-orphans` | Jubilee | **6,693** | **28,075** | **48,748** | **3,345** | 34,741 | 136/112 | no |
|  | classic | 5,453 | 7,894 | 11,592 | 1,027 | 4,080 | 31/7 | yes |
| `hot-list` | Jubilee | 7,144 | 29,745 | **40,246** | **4,185** | 35,222 | 82/38 | no |
|  | PostgreSQL | **22,866** | **32,038** | 33,828 | 2,454 | 27,611 | 38/7 | yes |
|  | etcd | 8,153 | 19,519 | 23,430 | 1,926 | 10,859 | 125/160 | no |
|  | classic | 691 | 601 | 670 | 176 | 512 | 43/4 | yes |

Jubilee has the highest peak and per-core figure on every workload, but needs many concurrent transactions for them. The others win here:

- **Low concurrency.** With 32 in progress, etcd is ahead on `peer-mix`, `peer-write` and `hot-list`. PostgreSQL is about 3 times as fast on
  `peer-uniform` and `hot-list`, and is still ahead on both with 256.
- **Read latency.** PostgreSQL's median read takes at most 1.5 ms in every closed loop, and Jubilee's 2 ms or more. With 2,048 in progress the
  classic design also reads faster, while its commit p99 is 3 to 5 s.
- **Latency limits.** On `boards-orphans` and `hot-list`, Jubilee missed the limits at the rate that the short search chose, so
  the table has no rate within limits for it there. PostgreSQL met them on `hot-list`, and the classic design on `hot-list` and
  `boards-orphans`, at much lower rates.

## Jubilee on PostgreSQL and etcd

The systems `jubilee-postgres` and `jubilee-etcd` put three [agent nodes](../docs/own-store.md) in front of the same three-replica cluster, on the
same 12 cores. Commit `2457215`, median and range of three alternating runs, in transactions/s. **The VM's host was contended**, and the
closed loops last 2 s, so only differences beyond the ranges count.

```sh
go -C benchmarks run ./compare --postgres-dir /tmp/postgres/bin --workloads hot-list,boards --repeats 3 \
  --systems postgres,jubilee-postgres,etcd,jubilee-etcd --keys 30000 --rate 2000 --closed-loop-duration 2s --concurrencies 32,1024
```

| Workload | System | 32 in progress | 1,024 |
|---|---|---|---|
| `hot-list` | PostgreSQL's transactions | 6,312 (4,532-15,247) | 17,137 (7,450-28,154) |
|  | Jubilee on PostgreSQL | 2,506 (1,983-3,798) | 18,892 (15,468-24,272) |
|  | etcd's transactions | 6,413 (4,594-7,418) | 21,151 (16,404-25,192) |
|  | Jubilee on etcd | 980 (726-2,988) | 6,822 (3,782-10,994) |
| `boards` | PostgreSQL's transactions | 11,456 (9,538-12,976) | 11,398 (9,240-12,888) |
|  | Jubilee on PostgreSQL | 4,537 (3,344-5,582) | 12,484 (9,524-18,362) |
|  | etcd's transactions † | 7,839 (7,076-7,985) | 13,936 (12,807-13,949) |
|  | Jubilee on etcd † | 2,497 (2,345-2,723) | 6,644 (6,530-6,703) |

On one server or cluster, the store's own transactions are faster at low concurrency, and etcd's also under load. Jubilee is for
transactions across several. Its runs had no violation. PostgreSQL evaluates the conditions of `boards` on a snapshot, with no lock, which
favors it. The rows marked † are of commit `89ff122`, with `--rate 1000`, on an uncontended host. Compare them only with each other.
