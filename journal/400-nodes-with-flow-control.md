# 300,000 transactions a second on 400 machines

[Two](400-nodes-with-relays.md) [earlier](400-nodes-with-event-loop.md) runs at this rate collapsed. This entry has the runs with [the nodes' reports of queueing](reported-queueing.md), the
[standby relay](small-clients.md) and the Raft partitions: a rehearsal on 99 nodes, 400 two-core nodes, and 63 eight-core nodes. **The rate held for 6 minutes. Most other targets are missed.**

All use `boards`, `--id-retention 1m` and default settings, unless stated. Load VMs have four cores. The VMs share their hosts and send through a tunnel. A new storage VM first wrote to up to 3 GiB of its memory, or 6 GiB with eight cores,
because a first touch is expensive there. Each row is one run, in the order of the rows, and latencies are p50/p99 in ms.

## Rehearsal: 99 nodes, 49de67c

495 shards, 20 load VMs and 2 coordinators. Cells of 10, `relay_start_rate: 3750` and 80 clients gave a node the links that it has among 400. **16,919,078 transactions were checked, with no violation.**

| Offered | Seconds | Done | Commit | Read | Failed |
|---|---|---|---|---|---|
| 37,125, the first load | 15 | 37,275 | 88/422 | 56/694 | 0.22%, in the first 10 s |
| 24,750 | 10 | 24,584 | 33/77 | 18/58 | 0 |
| 74,250, or 750 per node | 45 | 74,170 | 87/180 | 51/274 | 0 |
| The same, with the faults below; healthy shards | 70 | | 86/199; worst 5 s: 495 | 48/252; 538 | 0.002% |
| `commits`, 74,250 | 12 | 74,105 | 122/289 | | 0 |
| 74,250 from 594 new clients | 25 | 73,765 | 163/540 | 100/825 | 0 |
| 111,375 | 8 | 111,267 | 117/237 | 72/438 | 0 |
| 148,500 | 8 | 148,586 | 158/348 | 105/653 | 0 |
| 185,625 | 6 | 181,969 | 235/748 | 188/1,200 | 9 calls |

An earlier test of the scripts on 40 nodes found that a load process could join the previous run's process 0 while that was ending. Process 0 now stops listening before its last step.

## 400 nodes, f85980f

2,000 shards and 20 million keys. 80 load VMs, the faster ones of 85, of which 8 used 8 coordinators. **160,887,944 transactions were checked, and every key was read back, with no violation.**
[The CSV file](400-nodes-with-flow-control.csv) has each second.

| Offered | Seconds | Done | Commit | Read | Failed |
|---|---|---|---|---|---|
| Null system, 300,000, cells of 20; cycles of 2, 2 and 3 ms | 3 each | All | 50/122; 49.5/121; 54.5/113 | 28.5/77; 28/76; 30.5/66 | 0 |
| Null system, 100,000, direct; twice | 3 each | All | 18/51; 18/54 | 10.5/31; 10.5/35 | 0 |
| Null system, 300,000, direct, from 640 clients | 3 | All | 97/260 | 53/138 | 0 |
| 150,000, the first load | 18 | 149,903 | 77/185 | 45/279 | 0 |
| 100,000 | 10 | 100,025 | 37/112 | 21/111 | 0 |
| **300,000** | **360** | **299,764** | **114/333** | **70/566** | **0.0076%** |
| The same, with faults; healthy shards | 70 | | 113/423 | 68/635 | 0.008% |
| `commits`, 300,000 | 12 | 273,063 | 223/2,494 | | 7.7% |
| 300,000 from 648 new clients | 15 | 253,478 | 479/4,188 | 406/4,289 | 11.2% |
| The same clients again | 12 | 271,266 | 399/3,887 | 307/3,990 | 6.1% |
| 300,000 from 72 new clients | 3 | 311,930 | 154/763 | 107/1,049 | 0.018% |
| 450,000 | 8 | 425,883 | 236/2,165 | 183/1,751 | 4.5% |
| 600,000 | 8 | 527,495 | 328/2,599 | 278/2,529 | 12% |
| 750,000 | 6 | 545,796 | 466/2,642 | 367/3,645 | 29% |

| Target | Result | Verdict |
|---|---|---|
| 6 minutes with at most 0.01% failed | 0.0076% | Met |
| No 10 s above 0.1% | 0.25% in one window | **Missed** |
| Commit and read p50 at most 1.5 times the null system's best | 2.3 and 2.5 times | **Missed** |
| Their p99 at most the null system's | 2.9 and 8.6 times | **Missed** |
| Commit p50 at 100,000/s at most twice the null system's | 2.08 times | **Missed** |
| Faults: at most 0.1% failed on healthy shards | 0.008%; 0.07% in the worst 5 s | Met |
| Their p99 at most twice normal in every 5 s | Commits 1,002 ms, 3.0 times; reads 1,182 ms, 2.1 times | **Missed** |
| A peak of 600,000/s | 545,796 | **Missed** |
| `commits` at 300,000/s with at most 0.1% failed | 7.7% | **Missed** |
| 600 small clients: at most 0.1% failed, and the null system's p99 | 6 to 11%; 15 times | **Missed** |

**The six minutes.** The commit median of each 30 s fell from 135 ms to 109 within two minutes, and then stayed between 108 and 111, with a p99 of 255 to 282. Status collection did not show.
7,608 of the 8,221 failures fell in seconds 73 to 77, and 610 in seconds 197 and 198. They were refusals, and ended by themselves. The first example names a shard whose node had given away its four other shards.
During the first event, that node lost 0.17 cores to its host instead of 0.06, and another hot node 0.32 instead of 0.05. The median node was 1.33 cores busy, and sent 5,400 packets per second.
Leaders moved at most 69 times in the six minutes, and 246 times in the whole run, against 1,424 in that of e4c8eb3.

**The faults.** A shard was cut off from second 10 to 45, two nodes were paused from 15 to 25, four were without power from about 30 to 50, and eight load processes were killed at 38.
The commit p99 of a second exceeded 600 ms twice after the pause, and in seconds 31 to 37, with 1,385 ms at most.
There was also an unplanned fault. From about second 24 until after the last phase, the tunnel of one further node had no link to many of its peers. It may have affected every later row.

**The other misses probably share one cause: hot keys.** A node served 1,840/s in the rehearsal, but here refusals were frequent at 1,125. What differs is that the hottest keys have four times the rate.
In five of the seven rows with the most refusals, the first one names one of two nodes, which had both given away other shards as busy nodes. A key holds 1,024 unfolded versions, and a version lives about as long as a commit. So by calculation, the list's 5,000 commits/s fit only while commits take
less than about 200 ms, and every row above that latency failed. A [higher limit did not help](small-clients.md#hot-keys-at-the-rates-of-400-nodes) on 42 nodes, because each CAS rewrites all versions.
No counter in this run confirms the cause.

**The emulation of small clients was too optimistic.** On 42 and 99 nodes they failed no call, with a median of 140 to 170 ms, also with hot keys on the 42. Here a node sent as few packets as with large clients, 5,500 per second, so the batching worked.
But the median node lost twice as much time to its host, it still accepted 5 connections per second after 20 s, and two hot nodes reported a delay of 20 ms instead of 5 to 9. The phase also began seconds after an overloaded one.
I planned further rows at lower rates, but a load VM lost its links for about a minute, and the check had priority. So the rate that small clients do hold on 400 nodes is not known.

## 63 eight-core nodes, f85980f

2,000 shards, 20 million keys and 60 load VMs with one client each. A cluster of this size uses no relays, which [gained nothing](small-clients.md#eight-core-nodes) on nine such nodes. There were no coordinators.
**17,304,740 transactions were checked, with no violation.**

| Offered | Seconds | Done | Commit | Read | Failed |
|---|---|---|---|---|---|
| 180,000, the first load | 12 | 180,139 | 97/287 | 50/265 | 0 |
| 300,000 | 20 | 285,683 | 175/677 | 111/788 | **5.0%** |
| 225,000 | 9 | 226,683 | 108/336 | 60/358 | 0.002% |
| 180,000 | 9 | 179,916 | 72/173 | 38/137 | 0 |
| 150,000 | 9 | 149,651 | 56/143 | 29/102 | 0 |
| **120,000** | 9 | 120,142 | **44/94** | 22/62 | 0 |
| 90,000 | 7 | 89,934 | 33/73 | 17/44 | 0 |

**The target of 300,000/s with a commit p99 of 100 ms is missed.** That p99 holds up to 120,000/s, or 1,900 per node. From nine nodes I had predicted 2,800 per node, and a median of 60 to 75 ms at 300,000/s.
At 300,000/s the median node used 4.2 of its cores, 2.4 of them in the process, and sent 16,000 packets per second. The busiest used 5.1.

## What to try next

- Hot keys: write only a key's new versions in each CAS, so that the limit of 1,024 can rise. And let a full key limit only its own calls, not the window of its node.
- Reads of several hot keys, which [make the read p99](small-clients.md#what-did-not-lower-the-latency).
- The time after a power loss, in which undecided versions block keys on healthy shards.
- Fewer changes of relay for small clients, each of which can cost a handshake.
