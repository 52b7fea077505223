# Driving PostgreSQL and etcd

A speed claim against a peer is worth only as much as the peer's setup. Tuning ran on 8 server cores and 4 client cores of a
VM at a load average of 25 to 70, with 200,000 keys and one 2 s closed loop per cell. Repeats differed by up to 2x, so only
large differences count. The tuning was not repeated on an idle machine.

## Result

One run each on an otherwise idle 32-core VM, with `compare --duration 2s`: closed loops of only 1 s, so a first look and not a
figure to quote. Cells are peak transactions/s; per core; open-loop rate (* missed the latency limits in the timed run).

| workload | Jubilee | PostgreSQL 18.6 | etcd 3.7.4 | Jubilee over the best peer: peak; per core |
|---|---|---|---|---|
| `peer-mix` | 43,872; 3,406; 10,456 | 8,540; 1,883; 6,972 | 21,125; 1,795; 16,419 | 2.1; 1.8 |
| `peer-write` | 31,737; 2,620; 26,286* | 2,374; 845; 2,222 | 11,622; 1,116; 10,111 | 2.7; 2.3 |
| `peer-uniform` | 93,079; 6,248; 61,234* | 43,067; 2,726; 39,466 | 19,746; 1,717; 13,750 | 2.2; 2.3 |
| `hot-list` | 43,075; 4,488; 39,322* | 35,260; 2,647; 33,160 | 23,760; 2,021; 16,831 | 1.2; 1.7 |

The peers win at low concurrency. With 32 transactions in progress, etcd is ahead on all four workloads, and PostgreSQL does
31,778/s on `peer-uniform` against 9,035/s: its commit p50 is 2.3 ms and its read p50 0.3 ms, against 5.8 and 2.6 ms. Jubilee's
peak was at the highest concurrency every time, so it may be higher still.

## Method

- **Open and closed loop.** On the busy machine the search gave etcd 1,934/s, while a closed loop gave 7,873/s: one stall decides
  a p99. So the command reports both.
- **CPU** is that of all descendants in `/proc`, for every system. PostgreSQL has a process per connection.
- **Wrong guess: a packaged etcd is current.** conda-forge had 3.4.16, so a tool module pins the 3.7.4 source.
- **Wrong guess: a sequence would let the checker check PostgreSQL.** A number drawn under the row locks orders conflicting writes.
  But commits on disjoint rows can become visible in the other order, and a correct snapshot then matches no prefix. Not built.
- **A row per member.** One row for the list would hold a lock across every replicated commit. No application would choose that,
  and with a row per member the hot list is no problem for either peer.

## PostgreSQL

Best closed loop, as transactions/s; per core:

| write connections | 3 | 6 | 16 | 32 | 64 | 200 |
|---|---|---|---|---|---|---|
| `peer-mix` | | 5,688; 1,456 | 5,453; 1,430 | | 4,820; 1,128 | |
| `peer-write` | 1,016; 550 | 1,714; 674 | 1,738; 591 | | 2,002; 573 | |
| `peer-uniform` | | | | 23,395; 2,926 | 22,606; 2,997 | 34,987; 4,609 |

Under Zipf 0.99 the hottest row stays locked across two syncs, so more writers mostly add CPU time: those workloads get 12. With
uniform keys, more writers make larger commit groups: 200. `commit_delay=200` (20,963/s) and 12 read connections instead of 32
(24,440/s) were within the noise of 22,606/s. The memory, WAL and planner settings were chosen by reasoning and not varied: the data
fits `shared_buffers`, and no checkpoint falls in a default run. Pipelining several transactions per connection was not tried.

## etcd

| change | workload | transactions/s; per core | default: `GOGC=400`, 4 connections |
|---|---|---|---|
| `GOGC=100` | `peer-mix` | 8,005; 1,800 | 11,236; 2,828 |
| `GOGC=1000` | `peer-mix` | 8,605; 1,930 | |
| 1 connection; 16 connections | `peer-mix` | 9,878; 2,300 and 5,796; 1,771 | |
| backend batch of 1 s | `peer-write` | 9,468; 1,741 | 9,000; 1,511 |
| backend batch of 10 ms | `peer-write` | 8,456; 1,576 | |
| `TxnModeWriteWithSharedBuffer=false` | `peer-write` | 5,965; 1,106 | |

The 1 s batch raised the commit p99 at 1,000/s from 24 to 68 ms, above the limit, so the batch keeps its default. Compaction keeps
5 minutes, so none falls in a default run.
