# The event loop and real-time order on 102, 400 and 198 machines

[Release e4c8eb3](400-nodes-with-relays.md) collapsed three times in five minutes at 300,000/s. This entry has the search for that cause, and every large run since.
All use `boards` with 50,000 keys per two-core storage VM, five shards per node, `--id-retention 1m` and default settings. Load VMs have four cores and one client each, and in the runs of the new code
a tenth of them go through coordinators. The VMs share their hosts and send through a tunnel. Each row is one run, and latencies are p50/p99 in ms.

The run on 400 nodes found a bug, and its fix was tested on 198. [A later entry](400-nodes-with-flow-control.md) has the next run on 400.

## The collapses of e4c8eb3

They did not recur on 42 nodes at 33,000/s for 6 minutes, with 48 clients and no relays. The VMs were as busy as at 400 nodes (1.3 cores). Commits took 78-98/154-278 in every 15 s,
92 calls failed in one of them, and leaders moved 42 times. So **the cause is still unproven**, but the record of each node showed two things that fall due on all nodes at once:

- Nodes wrote 11 MB/s for the first 90 s, and 6 MB/s afterwards. That matches the signal that had suggested compactions. The new code also shows it, probably because log segments are new until the first are reused.
- In the new code, a node's system time fell from 0.25 to 0.16 cores over the first 100 s, and commits from 121 to 77 ms. Its heap was growing, and a first touch of a page is expensive on these VMs.

Both fit the first collapse, in seconds 1 to 45, but not the later ones.

## 102 nodes, before 9f49923

Not checked. 20 load VMs.

| Offered | Seconds | Done | Commit | Read | Failed |
|---|---|---|---|---|---|
| 25,000 | 10 | 24,922 | 31/83 | 17/64 | 0 |
| 75,000 | 80 | 74,918 | 80/222 | 47/316 | 0 |
| 75,000, with the faults below; healthy shards | 70 | | 78/269 | 44/321 | 0.001% |
| `commits`, 75,000 | 12 | 75,001 | 123/345 | | 0 |
| 150,000 | 10 | 100,916 | 697/4,420 | 525/4,567 | 27% |
| 75,000 from 160 clients | 20 | 58,044 | 777/4,604 | 555/4,592 | 18% |

The last row led to [relays for small clients](relays.md#small-clients). The one before it showed the bug below. I took it for the price of real-time order beyond the peak, and went on to 400 nodes. That was the mistake.

## 400 nodes, 543b3c1: failed

80 load VMs; the 6 slowest of 86 were left out. The median storage VM lost 0.15 to 0.2 cores to its host, and the worst 0.9.

| Offered | Seconds | Done | Commit | Read | Failed |
|---|---|---|---|---|---|
| 150,000, the first load | 15 | 150,762 | 85/278 | 51/402 | 0 |
| 100,000 | 10 | 99,914 | 41/118 | 24/112 | 0 |
| **300,000**, stopped early; medians of the seconds | 105 | **203,613** | 767/4,559 | 424/4,362 | **32%** |
| 200,000, later, with `--max-outstanding 900` | 8 | 181,748 | 184/1,482 | 119/3,650 | 6.8% |
| 250,000, the same | 8 | 208,952 | 184/840 | 123/3,873 | 15% |
| 300,000, the same | 14 | 228,993 | 185/692 | 126/3,594 | 23% |
| Null system, 300,000, cells of 20; cycles of 2, 2 and 3 ms | 4 each | | 50/160; 48/149; 55/132 | 28/118; 27/101; 31/85 | 0 |
| Null system, 100,000, direct | 4 | | 18 | 10 | 2.4% lost |
| Null system, 300,000, direct | 4 | | 94 | 51 | 2.4% lost |

The 7.8 million transactions of the three later rows were checked, without a read-back, and had no violation. The first three rows were not checked. Leaders moved 6 to 11 times per second in the collapse.

Clients without write delays, without validations, or without windows did not end a collapse that had begun. The later rows gave the clue: commits were healthy, while 2% of the reads ran into their deadline.
Those were reads of several hot keys, whose [validations never ended](real-time-order.md#why-some-writes-must-wait) because retransmitted Prepares made writes look recent. bbd341e fixes that.

## 198 nodes, with the fix

40 load VMs. **63,242,575 transactions were checked, and every key was read back, with no violation.**

| Offered | Seconds | Done | Commit | Read | Failed |
|---|---|---|---|---|---|
| 74,250, the first load | 15 | | 64/163 | 38/191 | 0 |
| 49,500 | 10 | | 33/104 | 18/87 | 0 |
| **148,500**, or 750 per node | **300** | **148,309** | **92/239** | **56/387** | **0** |
| The same, with faults; healthy shards | 70 | | 88/361 | 52/450 | 0.001% |
| `commits`, 148,500, while four nodes caught up | 12 | 145,418 | 199/1,274 | | 2.0% |
| 297,000 | 8 | 263,714 | 324/2,941 | 275/2,906 | 8.9% |
| 148,500 from 320 new clients, directly afterwards | 20 | 65,316 | 1,781/4,911 | 847/4,723 | **57%** |

In the five minutes, the median of every 10 s lay between 85 and 107 ms, and the worst second had a p99 of 496 ms. Status collection ran, and did not show. 77% of the reads took one round.

The faults were: a shard cut off from second 15 to 50, two nodes paused from 25 to 35, four nodes without power from 31 to 66, and a tenth of the load processes killed at 35.
The commit p99 of healthy shards reached 1.0 to 1.8 s in three windows of 5 s, and at most 466 ms in the others.

The small clients were overloaded from their first second, and did not recover. Each began at its full rate, and dialled every node before it turned to relays. [The dials were probably one cause](small-clients.md#small-clients).

## What to try next

- 400 nodes on the final code. The most popular keys are twice as hot there.
- New clients in large numbers: start with relays, or dial fewer nodes.
- Overload now decays more than under e4c8eb3's client-wide limit, which a window per node [replaced](flow-control.md#the-client). A limit of 900 calls per client kept the commit p99 at 0.7 s above.
- Eight-core nodes have run only [12 at a time](event-loop.md#eight-core-nodes-with-many-shards), where 5,000/s per node gave a p99 above 250 ms. 64 of them would need 4,700 each.
