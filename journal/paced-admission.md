# Pacing the admission, not every cycle

## Problem

[The interval between cycles](cycle-pacing.md) traded latency for CPU at a poor rate. A round of a commit waits for it four times: at the leader, at the follower, after the sync, and at the leader again.
With `GOMAXPROCS=2`, nodes were also 11 to 16% worse than 8b23ec4e, and at 25,000/s the commit p50 was 17.5 against 14.6 ms.

All figures are for `boards` on an otherwise idle 32-core VM, checked, in runs of 1.5 s. The variants were switches in one running cluster. CPU is µs per transaction on the nodes, latencies are p50 in ms,
and a cell is the median of three runs unless it lists them. The VM's host was noisy, so **a difference below 10% decides nothing**. *Pinned* means two cores per node and `GOMAXPROCS=4`, as on a real two-core machine.

## The regression on two cores was not the pacing

A profile with `GOMAXPROCS=2` had 13% in the runtime's monitor thread and 6% in the scheduler. The driver waited in the kernel only from three permits on. It now does from two on.

| Six nodes, 4,500/s | 8b23ec4e | Before | Waiting in the kernel |
|---|---|---|---|
| `GOMAXPROCS=2` | 796; 8.3 | 1,017; 6.2 | 762; 6.8 |
| Pinned | 797; 5.9 | 799; 5.4 | It already did |

The second row shows the real problem: at the user's node size, the earlier changes had gained no CPU.

## Options

| Pinned, 4,500/s | CPU | Commit; read |
|---|---|---|
| Unchanged | 799 | 5.4; 2.4 |
| Every cycle waits 700 µs | 679 | 7.0; 3.5 |
| Every cycle waits 1,200 µs | 543 | 10.3; 5.1 |
| Only client input and proposals wait, for 1,500 µs | 763 | 5.9; 3.1 |
| The same with 2,500 µs | 578 | 7.3; 4.0 |
| That, and other cycles at least 200 µs apart | 585 | 7.8; 4.3 |
| That, and proposals do not wait | 615 | 8.2; 4.5 |

Batching at the source is enough, because appends, syncs and acknowledgments then arrive in batches too. The next series, on another VM, has intervals that end at multiples of their length on the wall clock,
and [batches for the lazy follower](lazy-follower-batches.md).

| Pinned, 4,500/s | CPU | Client CPU | Commit; read |
|---|---|---|---|
| No admission interval | 791 | 301 | 5.5; 2.6 |
| 1 ms | 874 | 271 | 4.9; 2.4 |
| 2 ms | 690 | 245 | 5.9; 3.3 |
| 2 ms, with the clocks spread over the interval | 723 | 284 | 6.5; 3.4 |
| **2 ms, and a leader's write waits 300 µs for a follower's** | 628 | 243 | 5.6; 3.2 |
| 3 ms | 542 | 225 | 7.4; 4.3 |

On one machine the clocks agree exactly. The fourth row is what remains without that. Nothing but time depends on them.

## When it applies

One caller on three nodes causes as much utilization as 750 transactions/s in batches, so the utilization cannot select the interval. The rate of store operations does: 750 transactions/s are about 8,200.
The interval starts at 7,000 and ends at 5,950. My first thresholds, 5,000 and 3,750, cost 16 callers 16% of their rate (3,200 against 3,830/s) and saved no CPU.

**32 callers lose about 8%** (5,700 against 6,200/s), for 15% less CPU. Their rate is above the user's, so no threshold separates the two. With 1 ms they gain 7%, which `admission_interval` can select.

## Nodes with many cores

Two runs each, at 25,000/s with `GOMAXPROCS=11`, where cycles overlap.

| Variant | CPU | Commit |
|---|---|---|
| 8b23ec4e, one run | 416 | 14.1 |
| No admission interval | 357, 360 | 20.8, 21.5 |
| 2 ms, and all cycles overlap | 421, 438 | 14.9, 16.3 |
| 2 ms, and the driver runs the cycles within an interval (one run) | 305 | 17.8 |
| **The same with 1 ms** | 333, 341 | 16.5, 15.5 |

A driver that runs those cycles itself would bound the peak. So from a utilization of 1.8 they overlap too, and have the former interval.

## Many links

20 nodes with relays and 8 clients at 15,000/s, which nearly saturates the VM. One run each, and two more were lost to the host.

| Variant | CPU | Commit; read |
|---|---|---|
| 8b23ec4e | 1,323 | 22.7; 11.2 |
| No admission interval | 916, 901 | 14.2; 6.7 and 14.8; 7.2 |
| **2 ms** | 840 | 18.3; 9.1 |
| Relayed requests wait for the interval too | 781 | 20.7; 10.7 |
| 2 ms, and other cycles 500 µs apart | 746 | 16.9; 7.7 |

A relayed request waits twice: at its relay, and for its proposal. The gain is smaller here, and the last row deserves a test on separate machines.

## Profile-guided optimization: not kept

With a profile of nodes and client, two clusters ran side by side on four cores three times. The nodes took 196, 289 and 298 µs, against 192, 319 and 291 without it.

## Result

8b23ec4e against 4fd044c7, which has the other changes of that hour too. Six nodes, three alternating, checked runs of 2 s. Cells are the median transactions per core with their range, and the median commit p50/p99 and read p50.

| Load | 8b23ec4e | 4fd044c7 |
|---|---|---|
| 4,500/s | 583 (572-587); 6.8/11.1; 2.7 | 1,023 (988-1,037); **7.5/14.5; 3.2** |
| The same with `GOMAXPROCS=2` | 970 (965-1,005); 8.3/17.1; 4.3 | 1,152 (1,149-1,194); 7.2/15.5; 3.7 |
| 25,000/s | 1,849 (1,764-1,883); 13.7/24; 5.8 | 2,108 (2,075-2,163); **14.5/39**; 6.2 |
| 9,000/s with `--cache-mib=8` | 811 (809-829); 12.6/22; 5.5 | 1,036 (996-1,052); **14.9/33; 6.9** |
| 32 callers | 735; 5,948/s | 1,167; **5,638/s** |
| 2,048 callers | 2,717; 68,487/s | 2,738; **64,484/s** |

The regression with two permits is gone. The target of twice the transactions per core at equal latency is missed: this is 1.76 times, with a tenth more latency. The peak did not improve.
A write whose key comes from the disk probably waits for a second interval, like a relayed one. Letting proposals run in every cycle would avoid that. It measured the same as the default at 4,500/s and 25,000/s, and is the next thing to try.

On four cores of a loaded host, with three nodes, one series of `width.sh` (four shapes, the hot list and `hot-update`) was 13 to 56% faster than 8b23ec4e.

**The tail of a failover is longer than in 8b23ec4e, and I did not find the cause.** With `--scenario kill` at 2,250/s on those cores, four runs each:

| Build | Outage, ms | Commit p99; maximum of the affected calls, ms |
|---|---|---|
| 8b23ec4e | 51-116 | 132-299; 269-415 |
| 14c237ba, before these changes | 60-105 | 204-807; 443-2,074 |
| 1adb1a20, with them | 61-128 | 305-764; 1,364-2,472 |

Three shorter runs of 1d0f6ff9 had a p99 of 423 to 615 ms. With `--scenario pause`, the outage was 561 to 620 ms against 539 to 556, and the p99 2.4 against 2.0 s.

The idle 32-core VM confirms it, in three alternating runs on six nodes at 6,000/s. The affected commits had a p99 of 687 to 770 ms and a maximum of 2.0 to 2.4 s, against 25 to 131 ms and 0.12 to 0.35 s. No call failed.

The same runs had six pinned two-core nodes at 4,500/s. Nodes and client took 671 + 235 µs per transaction against 792 + 361, which is 1.27 times per core. Commits took 5.5/16 ms against 6.9/15.

## All changes together, at 93ea65b9

Three alternating checked runs of 5 s on a 32-core VM, with six nodes and 100,000 keys. A cell is the median and the range. The host delayed the first run of each build.

| Load | 8b23ec4e | 93ea65b9 |
|---|---|---|
| `boards`, 4,500/s: per core | 568 (539-592) | 1,044 (908-1,059) |
| Its commit p50; p99, ms | 7.4 (6.5-9.0); 12.4 (11.0-25.4) | 7.4 (7.2-8.7); 14.3 (14.0-17.3) |
| `boards`, 25,000/s: per core | 1,875 (1,583-1,897) | 2,228 (2,013-2,292) |
| Its commit p50; p99, ms | 13.5 (13.5-21.7); 27 (24-80) | 12.7 (12.0-17.6); 29 (27-95) |
| `boards`, 80,000/s offered: done | 42,945 (28,946-44,629) | 43,320 (33,592-46,999) |
| The same: per core | 1,660 (1,210-1,731) | 1,717 (1,449-1,863) |
| `commits`, 60,000/s offered: done | 23,973 (19,232-25,670) | 24,141 (21,926-26,280) |
| `--scenario kill` at 6,000/s, affected commits: p99; maximum, ms | 96 (69-138); 310 (288-406) | 162 (131-194); 215 (201-243) |

The failover tail of 2 s is gone. Its cause was a Writer that took a short failover for a long outage ([zone-failover.md](zone-failover.md)).
The p99 is still higher, probably because a killed node [keeps its sockets 60 ms longer](asynchronous-log-writes.md#a-killed-node-keeps-its-sockets-longer). The peak has not moved.

## Further attempts at 4,500/s

Switches in one running cluster of six nodes, three rounds of 1 s, medians. The p99 of such short runs varied from 16 to 24 ms without a pattern. None is kept.

| Variant | CPU: nodes + client | Commit p50/p99 | Read p50 |
|---|---|---|---|
| Unchanged | 743 + 265 | 7.7/20 | 3.3 |
| Proposals run in every cycle. All later rows have this too. | 731 + 251 | 7.8/17 | 3.2 |
| All log writes wait until 0.5 ms into the interval; until 0.8 ms | 725 + 265; 775 + 281 | 8.5/21; 9.1/24 | 3.5; 3.6 |
| Clients write once per interval, 0.3 ms before its end | 718 + 229 | 8.5/17 | 3.6 |
| An interval of 1.5 ms; of 2.5 ms | 802 + 260; 708 + 278 | 7.5/16; 8.3/21 | 3.1; 3.6 |
| 3 ms, with the waits of writes and clients | 650 + 216 | 9.7/20 | 4.3 |
| No lazy follower | 746 + 249 | 7.1/19 | 3.0 |
| The client's driver waits in the kernel | 746 + 258 | 7.5/17 | 3.2 |

Only the row with 3 ms reaches twice the release's transactions per core, and it adds 2 ms to a commit. A profile of the nodes is flat: 12% for sends, 12% for receives, 6% for starting syncs, 6% for waiting,
and the rest in Raft, the engine and the agents. So pacing has nothing more to give at this latency. The loss of closed-loop callers is [removed](latency-bound-callers.md).

## Three suspected regressions

An idle 32-core VM, six nodes, 100,000 keys, three checked runs in turn. Cells are transactions per core, and the commit p50/p99.

**The CPU at 4,500/s has not regressed.** 84f3c8b3 made 1,032, 1,000 and 1,013 transactions per core, and b4a4112a 1,025, 1,078 and 933. So the fall from 1.84 to 1.68 times the release was a difference between VMs and run lengths.

**io_uring costs nothing measurable.** In a first series, `io_submit` was 2 to 6% better in all three pairs, but always ran second. In random order the result was the opposite:

| Log writes, 4,500/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| io_uring, unchanged | 1,005; 7.6/15.7 | 1,015; 7.6/15.6 | 1,066; 7.0/13.2 |
| With `IORING_SETUP_COOP_TASKRUN` | 917; 8.4/17.4 | 1,044; 7.4/13.5 | 1,103; 6.8/12.8 |
| `io_submit` | 993; 8.0/23.7 | 965; 8.2/16.1 | 1,039; 7.5/15.1 |

**The higher latency with a small cache is the price of the saved CPU.** At 9,000/s a node's loop is just below the utilization of 0.9 from which cycles overlap, and a write whose key comes from the disk waits for a second interval.

| Variant | `--cache-mib=8`, 9,000/s | Default cache, 9,000/s, 50,000 keys: medians |
|---|---|---|
| 8b23ec4e | 827; 14.0/32 and 838; 11.8/21 and 850; 11.5/20 | 1,027; 9.0/20 |
| 545a668a | 1,050; 15.4/35 and 1,092; 13.5/25 and 1,068; 14.3/27 | 1,608; 9.1/20 |
| Proposals run in every cycle | 1,023; 13.1/25 and 952; 12.9/29 and, delayed by the host, 960; 36/86 | 1,585; 9.2/20 |
| Cycles overlap from 0.7 | 849; 11.0/21 and 851; 11.5/21 and 837; 11.3/37 | 1,113; 7.8/16 |

The last variant restores the release's latency, and gives up the whole gain in CPU, also with the default cache. The third gains a tenth of the median for 7% more CPU, in two runs, and was not tried on two-core machines. Neither is kept.
