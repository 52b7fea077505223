# One event loop per process

## Problem

On 12 two-core VMs at 9,000/s, release e4c8eb3 took 41 to 44 ms for a commit where the [null system](400-nodes-with-relays.md#what-the-machines-allow) took 13 to 19.
A commit passed 15 goroutine hand-offs, under nine timers that each made one hand-off cheaper. [request-path.md](../docs/internals/request-path.md) describes what replaced them.

The VMs share their hosts, and send through a tunnel on their own cores. Latencies are p50/p99 in ms, and a cell is one run unless stated. Seven variants that were
by mistake identical gave medians of 90 to 107 ms within one run on 42 nodes, so **a difference below 10% decides nothing**.

## Roofline with wake-ups and packets

The [first roofline](roofline.md) counted work per transaction. Latency depends more on the cost of a cycle, whatever it carries. Measured on the two-core VMs:

| Unit | Wall time in the loop | CPU of the VM |
|---|---|---|
| A packet, sent or received | 30 to 40 µs | About 80 µs, mostly in the tunnel |
| A sync of 16 KiB | 0.4 ms idle, 0.7 to 1.0 ms under load | 220 µs idle, about 480 µs under load |
| A transaction, without those | | About 440 µs, against 250 on the 32-core machine |

A VM stops at 1.3 busy cores of 2, at every load from 750 transactions/s upward. So its cycles lengthen until their number fits the CPU that the transactions leave.
With L links, a cycle costs about 0.48 + 0.16 L ms if each link is used in both directions. Transactions at 750/s leave about 0.85 cores, which gives these bounds:

| Topology | Links | Cycle | Hops of a commit | Bound: one cycle and 1 ms of network per hop | Measured |
|---|---|---|---|---|---|
| 12 nodes, one client | 3, and status queries | 1.1 ms | 8 | 17 ms | 24 ms |
| Cells of 10, one client link per node | 12 | 2.8 ms | 12 | 46 ms | 78 ms |
| Cells of 10, eight client links per node, as at 400 nodes | 19 | 4.1 ms | 12 | 61 ms | 76 to 110 ms |

The bound ignores that a round waits for the slowest of 5.6 shards, and that a tenth of the requests wait for a status query. The null system sends no such query, and has about 0.2 cores more to spend on cycles.

## Designs

| Design | 12 two-core nodes at 9,000/s: commit; read | 32 cores, 6 nodes |
|---|---|---|
| `baseline`, c968f6f | 50/99 | |
| e4c8eb3 | 44/83; 19/42 | Closed loop of 1,000, on a busy host: 45,000/s |
| Null system; with 85 µs of work per request | 13-19/38-46; 7.5-11. With the work, 17.5 | |
| One loop, each stage divided among threads and joined (ace4921) | 38-46/90-100 | Peak of 33,000 to 38,000/s against 57,000. At 10,000/s, 1,710 per core and 16 ms. |
| **One loop whose cycles overlap when a core does not suffice** (95aa60a), with the changes below | **24/58; 14/35** | The same closed loop: 51,000/s |

At 18,000/s on the 12 nodes, commits took 41-52/85-125, against 69/200 for e4c8eb3 and 31/70 for the null system.

The join was my wrong guess. Every stage waited for its slowest shard, and each fork woke threads.

| Change, by itself, on the 12 nodes | Without | With | Kept |
|---|---|---|---|
| No interval at all | 38-46/90-100 | 32/96 | As an interval that grows with the square of the utilization |
| Six Raft rounds in flight instead of two | 35.7 | 33.6 | Yes |
| An entry also confirms the waiting reads | 37 | 30 | Yes |
| Peers write no more often than the receiver reads | 42.9; at 18,000/s 54 | 39.5; 41 | Yes |
| The log in memory, as a bound | | 26/91 | No |
| The sync on another thread | | 0.1 cores more | Only for slow disks, or with more than two cores |
| `GOMAXPROCS=1` | | Collapsed | No |

The longest interval, on 32 cores:

| Longest interval | 10,000/s: commit; per core | 55,000/s, with steal time: commit |
|---|---|---|
| 1.5 ms | 11.3/20; 1,146 | 116/403 |
| **0.7 ms**, kept as 0.75 | 9.6/16; 1,027 | 77/264 |
| 0.4 ms | | 141/389 |

## Against e4c8eb3 on an idle 32-core machine

Three alternating, checked runs of e4c8eb3 and 41a09c1, `jubilee bench --workload boards --coordinators 0 --keys 400000`, for 3 s each and 6 s at 60,000/s. Cells are medians and ranges.

| Load | | Transactions/s | Per core | Commit p50 | Commit p99 |
|---|---|---|---|---|---|
| 10,000/s | Old | | 993 (936-997) | 8.8 (8.6-10.1) | 17.4 (14.7-26.8) |
| | New | | 1,127 (1,121-1,135) | 8.4 (8.3-8.5) | 16.1 (14.3-16.6) |
| 60,000/s | Old | | 3,075 (3,042-3,250) | 22.2 (20.8-23.2) | 60 (44-97) |
| | New | | **2,958** (2,845-3,020) | 22.2 (21.9-23.5) | 54 (47-60) |
| 1 caller | Old | 556 (547-580) | 148 (148-154) | 2.6 | 4.2 (4.2-8.1) |
| | New | 576 (557-613) | 175 (172-189) | 2.6 (2.5-2.6) | 4.2 (3.9-4.4) |
| 32 callers | Old | 6,971 (5,889-7,075) | 570 (520-586) | 6.3 (6.2-6.7) | 12.3 (11.8-20.0) |
| | New | **6,487** (6,422-6,522) | 797 (797-808) | **6.8** (6.8-6.9) | 11.7 (11.5-11.9) |
| 2,048 callers | Old | 78,298 (54,797-79,655) | 3,299 (2,616-3,379) | 34 (32-43) | 96 (74-143) |
| | New | 79,689 (74,888-80,374) | 3,232 (3,042-3,243) | 34 (34-36) | 71 (70-88) |

So the loop saves CPU at moderate load, and nothing at the peak. The new code also has real-time order, which [costs about 2%](real-time-order.md#cost-on-real-processes).
Hand-offs were never the cost of a saturated node. Its profile is flat: agents 39%, Raft and the engine 22%, the log 6%, the network 17%. Allocation is 17% across all of them,
from about 65 KB per transaction, and no site has more than 2.5%. [Removing sites one by one](protocol-allocation.md) gained 6% in the client. 5,000 per core would need a third less.

## With relays: what did not help

42 two-core nodes at 31,500/s, in cells of 10, with 40 or 80 clients on 8 VMs. A node then has the links that it has among 400. The variants alternated every 2 or 3 s within a run,
in a build with counters that is not kept. Each is compared with the unchanged code in the same run.

| Variant | Unchanged | Variant | Remark |
|---|---|---|---|
| A fixed interval of 1.5; 3; 6 ms | 110/331 | 101/247; 107/227; 135/350 | In a longer run, 1.5 ms gave 91/210 against 92/211. |
| No relays | 110/331 | 119/354 | A node writes as many packets either way. Relays relieve the clients. |
| Commit bypasses the relay | 113/289 | 106/290 | Reads went from 69/403 to 74/452. |
| Status queries bypass the relay | 92/211 | 91/230 | |
| No spacing of writes; twice the spacing | 113/289; 92/211 | 126/304; 88/205 | |
| Reads never share an entry's round | 92/211 | 93/225 | |
| No garbage collection, as a bound | 113/289 | 111/264 | |
| No sync, as a bound | 113/289 | 102/241 | The VM stayed at 1.32 cores, and sent more packets. |
| The sync on another thread | 119/251 | 128/279 | |
| Cycles overlap on two cores, with hot keys | 97 to 111 | 105 to 117 | |
| Nice value -15; pinned to one core; real-time priority | 119/251 | 117/262; 134/412; 204/481 | The last starves the tunnel. |

With 8 clients, commits took 78/189 and reads 47/217. The null system took 34/75 and 19/44 through the same cells. An `O_DIRECT` log write cost as much as a buffered one and its sync.
TCP sent almost no bare acknowledgments. No single cost remains whose removal would give more than a tenth. Only fewer hops would: for example a commit that is implicit in its Prepares.
That would make a key's outcome depend on every shard of the transaction instead of one, so a shard that is cut off would block more keys. I did not build it.

The one gain was in [the choice of relays](relays.md#choosing-by-the-period-of-the-loop).

## Eight-core nodes with many shards

2,000 shards on 48 nodes are 42 leaders per node. At 5,000 transactions/s per eight-core VM, after the first 12 s:

| Nodes; clients | Shards per node | Build | Commit | Read |
|---|---|---|---|---|
| 12; 19 | 5 | New | 50/108 | 26/75 |
| 12; 19 | 42 | e4c8eb3 | 72/158 | 35/105 |
| 12; 57 | 42 | New, with variants | 112-147/253-380 | 57-76/164-270 |
| 3; 20 | 42 | e4c8eb3 | 42-59/78-112 | 19-25/42-59 |
| 3; 20 | 42 | New, with 6%; 3% steal time | 71/146; 54/103 | 31/77; 24/54 |

The runs were not alternated, but **the new loop seems slower here than the old code.** All Raft groups of a node share one task, which was 75% busy with 126 replicas. A CAS waits for it about six times.
Sending frames after each of its runs gave 51 instead of 54 ms, and also keeping it on one thread 49. Neither is kept. Fewer rounds in flight were worse: 80 ms with two, and 94 with one, against 71.
The remedy is to divide the replicas among several Raft tasks, which [came later](raft-partitions.md). The tunnel took 1.7 cores, and writes spaced by 7.5 ms lowered the median on 12 nodes from 159 to 116 ms.

## The result, against e4c8eb3

Commit bbd341e. One otherwise idle 32-core VM with 6 nodes and 200,000 keys, medians of three alternating runs:

| Load | e4c8eb3 | bbd341e |
|---|---|---|
| `boards` at 10,000/s: per core; commit p50 | 951; 9.0 | 1,139; 8.7 |
| `boards` at 60,000/s: per core; commit p99 | 3,062; 62 | **2,786**; 54 |
| `boards` with 2,048 callers: done/s; per core; commit p99 | 72,700; 3,137; 141 | 78,700; 3,167; 89 |
| `hot-list` at 40,000/s: commit p99 | 30 | 27 |

12 two-core nodes, with only two alternating runs of each build. Commit p50/p99 in ms:

| Offered/s | e4c8eb3 | New | Null system |
|---|---|---|---|
| 9,000 | 36-41/67-109 | 20-24/56-63 | 15/35 |
| 9,000, reads | 14.5-16/32-57 | 11-13/38-43 | 8/20 |
| 15,000 | 41-49/77-139 | 27-31/86-88 | |
| 18,000 | 55/186-208 | 37-38/96-143 | |
| 24,000 | 83-88/267-320 | 54-61/156-247 | |

The loop bought latency, not CPU: a saturated machine does the same work per core as before.

## Bugs

- **A lost wake-up.** The poller enabled its inner epoll instance with `EPOLL_CTL_MOD`, which reports nothing while that instance is still on the outer one's ready list.
  Input that arrived just before the wait then slept until the next timer. A flaky transport test showed it. `TestNoInputIsMissed` fails without 7acaae7.
- **The watchdog** replaced the driver after any cycle of 10 ms, although a busy node has such cycles without a stall. It now requires that no task has finished (ed436d4).
- **The encoder of large replies** raced with the loop, and two nodes panicked in the audit (0395c8c).
