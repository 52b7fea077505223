# Fewer and cheaper cycles

## Problem

At 4,500 transactions/s on six nodes, a transaction cost 1,430 µs on the nodes and 305 in the client, against 260 and 115 at the peak. In a profile ledger, half of the nodes' part
depended on the number of cycles and packets. The [loop](event-loop.md) had three causes:

- Its interval grew with the square of the utilization, so it was negligible at this load.
- Cycles overlapped from 60% of a core. Overlapping makes the same work slower, which kept the utilization above 60%.
- The driver parked in the Go scheduler, so each cycle woke the runtime's monitor thread as well.

## Each change by itself

Six nodes on an idle 32-core VM. The variants were switches in one running cluster, and took turns for three rounds of 1 s. Cells are medians, and these runs were not checked.
CPU is µs per transaction on the nodes, and latency is the commit p50 in ms. Differences below 10% decide nothing.

| Change | Load | Without | With | Kept |
|---|---|---|---|---|
| One thread: no overlap, and the sync in the cycle | 4,500/s | 1,447; 7.8 | 828; 12.6 | With [asynchronous writes](asynchronous-log-writes.md), which remove the latency |
| An interval of 500 µs | 4,500/s | 919; 5.7 | 792; 7.2 | As the square root of the utilization above 35% |
| | 32 callers | 711; 6,304/s | 645; 5,799/s | |
| The driver waits in the kernel | 4,500/s | 818; 12.1 | 725; 12.0 | On storage nodes |
| | One caller | 4,417; 2.73 | 2,698; 2.49 | |
| Peers do not space their writes | 4,500/s | 644; 12.0 | 602; 10.3 | Below 70% utilization |
| Entries do not confirm reads | 32 callers | 711; 6,304/s | 713; 6,832/s | As before: they do only if the sync is below `max_sync_duration` |

## What did not help

| Attempt | Load | Without | With | Remark |
|---|---|---|---|---|
| No sync records, as a bound for a memory mapping | 4,500/s | 691; 8.3 | 674; 8.1 | With a blocking sync, one noisy run gave 774 and 690. A kill can tear an update of a mapping, which loses all records, and a truncated file raises SIGBUS. |
| Callers send their own requests | 4,500/s, client CPU | 256 | 241 | |
| | One caller | 2.52 | 2.42 | Within the noise |
| The client's driver waits in the kernel | One caller | 2.42 | 2.27 | At 4,500/s, both together gave a client CPU of 268 against 263. It takes a scheduler permit from the application. |
| An interval of 500 µs in the client | 4,500/s, client CPU | 256; 12.0 | 218; 12.5 | |
| Nodes poll for 300 µs before they wait | One caller | 2,607; 2.42 | 4,847; 2.71 | With the client polling too, 2.59. An earlier prototype on pinned cores had gained 22%. |
| No `MSG_PEEK` | 4,500/s | 644; 12.0 | 617; 11.7 | |

## Waiting in the kernel

The first prototype used raw system calls, with which a hung disk would have blocked the collector. An ordinary `ppoll` is as cheap, provided that the runtime's monitor never takes the
driver's scheduler permit: after each such event it polls every 20 µs again. It does so when a goroutine has not passed through the scheduler for 10 ms, so the driver yields every 5 ms.
An idle driver still parks, and so does that of a client or of a process with `GOMAXPROCS` below 3.

## Result

Three alternating, checked runs of 3 s per load, `jubilee bench --workload boards --coordinators 0 --keys 400000 --rate 4500 --closed-loop 1,32,128,2048`. Cells are medians and ranges.

| Load | | 8b23ec4e | With these changes |
|---|---|---|---|
| 4,500/s | Per core | 575 (574-589) | 930 (916-987) |
| | Commit p50 | 6.9 (6.6-7.0) | 6.4 (6.2-6.5) |
| | Commit p99 | 11.5 (11.4-17.6) | 12.2 (11.5-12.6) |
| One caller | Per core | 182 (162-190) | 304 (279-337) |
| | Commit; read p50 | 2.54 (2.48-2.86); 0.75 | 2.28 (2.17-2.51); 0.70 |
| 32 callers | Transactions/s | 5,699 (5,437-6,222) | 6,362 (6,214-6,409) |
| | Per core | 684 (662-771) | 1,160 (1,116-1,200) |
| 128 callers | Transactions/s | 14,557 (14,501-14,999) | 14,772 (14,653-15,409) |
| | Per core | 1,510 (1,475-1,541) | 2,157 (2,145-2,281) |
| 2,048 callers | Transactions/s | 65,788 (55,397-68,365) | 68,772 (64,680-69,333) |
| | Per core | 2,657 (2,209-2,687) | 2,743 (2,590-2,771) |

The target was twice the transactions per core at 4,500/s. This is 1.6 times.

## Other loads

Three alternating, checked runs of 2 s with 20,000 keys. Cells are the median transactions per core, and the commit p50/p99.

| Load | 8b23ec4e | With these changes |
|---|---|---|
| `hot-list` at 20,000/s | 2,260; 12.2/21 | 3,287; 12.9/26 |
| `boards` at 600/s, three nodes and the client on the same two cores, `GOMAXPROCS=4` | 490; 4.4/10.1 | 585; 3.3/8.1 |
| `boards` at 4,500/s, six nodes, `GOMAXPROCS=2` in every process | 978; 9.0/18 | **797**; 5.7/11.7 |

The old latencies of `hot-list` ranged from 11.0/18 to 15.3/34. In the last row the old loop synced on its own thread, which made its cycles long and few. Such nodes now trade
18% of their transactions per core for a third of their latency. Separate two-core machines were not measured.

## With the other changes

`boards` on six nodes with 100,000 keys, in three alternating, checked runs of 4 s. Cells are the transactions per core (median and range), and the median commit p50/p99.

| Load | 8b23ec4e | 5d249fb2 |
|---|---|---|
| 4,500/s | 582 (568-587); 7.3/13.1 | 936 (896-940); 6.6/14.1 |
| 25,000/s | 1,821 (1,665-2,004); 14.6/28 | 2,253 (2,175-2,336); 17.5/33 |
| 60,000/s, which overloaded each build in two runs | 1,641 (1,403-2,523) | 1,748 (1,649-2,540) |
| `GOMAXPROCS=2`, 4,500/s | 968 (918-987); 8.9/17.4 | 813 (797-820); 5.7/12.0 |
| The same with `max_cycle_interval: 2ms` | 991 (908-997); 9.3/18.7 | 1,007 (991-1,009); 7.9/14.5 |
| `GOMAXPROCS=2`, 15,000/s | 2,528 (2,509-2,577); 18.8/41 | 2,242 (2,226-2,263); 15.0/43 |

So 2 ms recovers the CPU of two-core nodes at 4,500/s, with a lower latency than the release has. The cause was [the wait in the scheduler](paced-admission.md), which such nodes no longer use.

## The threshold of the announced period

A fixed threshold of 70% put the announced period out of reach of `TestHistoryIsValidUnderAllFaults`, which lowers `slack_percent` to start every mechanism under a light load, and fails if one has not run. It failed with "no process has reached announcedPeriod"; its history had no violation. The threshold is now the lesser of 70% and twice `slack_percent`, which is the same by default. The test is unchanged.
