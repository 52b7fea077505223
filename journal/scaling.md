# `boards` on 12 and 50 separate machines

Storage nodes are two-core VMs with five shards and 50,000 keys each. Load processes and coordinators are four-core VMs, one process each. The VMs
share their hosts, their speeds differ, and their network is a tunnel that uses their own cores. Each row is one run, so trust only large differences.
[small-machines.md](small-machines.md) and [hot-nodes.md](hot-nodes.md) explain the bottlenecks and the changes.

```sh
jubilee bench --config cluster.yaml --workload boards --keys 2500000 --clients 1 --process-index $I --process-count $N --peers $PEERS \
  --peer-listen 0.0.0.0:7600 --history-dir history --commit-p99-limit 100ms --read-p99-limit 100ms --phase rate=12500,duration=30s
```

Latencies are those of commits, in ms, over the whole phase. Cores are those of the storage process, without the tunnel. With 50 nodes, one load process used coordinators.

## 12 nodes

Three load processes and phases of 8 s. A node has about 15 connections, so only the long pause and the moves of leaders apply. No call failed, and each history of 335,000 transactions passed the check.

| Offered | Per node | Before the changes, 6cbf21d: p50, p99 | Median, busiest cores | After: p50, p99 | Median, busiest cores |
|---|---|---|---|---|---|
| 3,000 | 250 | 25, 59 | 0.62, 0.68 | 26, 63 | 0.57, 0.67 |
| 6,000 | 500 | 36, 84 | 0.69, 0.73 | 35, 201 | 0.61, 0.67 |
| 9,000 | 750 | 40, 110 | 0.73, 0.78 | 42, 152 | 0.64, 0.75 |
| 12,000 | 1,000 | 52, 686; 11,647 done | 0.74, 0.79 | 50, 589 | 0.68, 0.78 |

The changes save about 10% of the processor time here, but **this pair shows a worse p99**. The medians of the per-second p99 were 81 and 92 ms against 83 and 108, so single seconds
caused it. We did not find whether those were the hosts or moves of leaders.

## 50 nodes

| Run | Offered | Done | p50 | p99 | Failed | Median, busiest cores |
|---|---|---|---|---|---|---|
| A: no moves for slowness; 10 s each; unchecked | 12,500 | 12,499 | 43 | 264 | 0 | 0.59, 0.75 |
| | 20,000 | 19,828 | 57 | 278 | 0 | 0.58, 0.75 |
| | 25,000 | 24,100 | 201 | 4,057 | 1.0% | 0.62, 0.76 |
| | 30,000 | 25,674 | 170 | 4,041 | 17% | 0.64, 0.74 |
| | 37,500 | 30,928 | 150 | 2,810 | 23% | 0.65, 0.75 |
| B: with them; 45 s; unchecked | 20,000 | 20,005 | 55 | 156 | 0 | 0.57, 0.70 |
| C: 15 s, then 10 s each | 10,000 | 10,044 | 35 | 704 | 1.2% | 0.58, 0.69 |
| | 10,000 | 10,051 | 31 | 187 | 0 | 0.58, 0.71 |
| | 15,000 | 15,043 | 42 | 385 | 0.2% | 0.57, 0.71 |
| | 20,000 | 19,889 | 50 | 472 | 0 | 0.57, 0.73 |
| | 25,000 | 23,995 | 56 | 1,377 | 2.8% | 0.59, 0.75 |
| | 30,000 | 28,430 | 63 | 616 | 4.9% | 0.61, 0.76 |
| C without coordinators, 20 s | 20,000 | 19,982 | 48 | 487 | 0 | 0.57, 0.71 |
| D: nine load processes; 10 s | 17,500 | 17,480 | 43 | **92** | 0 | 0.58, 0.72 |
| D, 90 s | 17,500 | 17,465 | 46 | 549 | 7 calls | 0.57, 0.70 |
| D, 10 s each | 30,000 | 29,753 | 54 | 366 | 0 | 0.62, 0.78 at the end |
| | 37,500 | 38,206 | 66 | 249 | 0 | 0.64, 0.74 at the end |
| D, `commits`, 10 s each | 7,500 | 7,473 | 26 | **67** | 0 | 0.65, 0.92 at the end |
| | 12,500 | 12,478 | 41 | **92** | 0 | 0.58, 0.84 at the end |
| | 17,500 | 17,468 | 49 | 135 | 0 | 0.59, 0.77 at the end |
| | 22,500 | 22,423 | 58 | 158 | 0 | 0.64, 0.82 at the end |
| E: the last corrections to the moves; 30 s | 12,500 | 12,489 | 32 | **88** | 0 | 0.59, 0.71 |
| E, 20 s | 25,000 | 24,946 | 46 | 107 | 0 | 0.58, 0.70 |

Bold figures are within the limits. The check found no violation in the 2,261,105 transactions of C, the 5,494,874 of D and the 1,201,552 of E. D and E read every key back.

In A, one node lost half of its processor time to its host. At the end of C, one load VM lost 2.3 of its four cores, so D and E left it out. The 90 s of D began with
12 s in which p99 reached 3.3 s, until a slow node had given up its leaders; afterwards the per-second p99 was mostly 85 to 190 ms.

### Faults, in run D at 17,500/s

| Phase | Healthy shards: p50, p99 | Failed | Affected transactions |
|---|---|---|---|
| No fault, with the history written ahead, 15 s | 50, 156 | 0 | |
| 45 s, with a power loss of 4 storage nodes for 17 s, and of 1 of 9 load processes | 47, 210 | 0 | p99 939 ms; none failed |
| 30 s, with one shard cut off for 15 s | 42, 100 | 22 | 3,841 failed |

The check recovered 252 transactions of the process that lost power, and left no outcome unknown. Only the four storage nodes that lost power had their data on a device that drops unsynced writes.

### 50 nodes with the fan-in and hot keys of 400

A temporary patch opened six connections per client and node, and put the hot list in 8 of 60 transactions. So a node sees about what it would in a cluster eight times as large, except that
its tunnel has fewer peers and the top cards are about half as hot. The hot list also touches eight times as many calls, which makes clients refuse load earlier. These runs are unchecked, with 20,000 keys per node.

| Offered | Stands for | List commits/s offered | Done | p50 | p99 | Failed |
|---|---|---|---|---|---|---|
| 12,500 | 100,000 | 1,670 | 12,466 | 44 | 125 | 0 |
| 18,750 | 150,000 | 2,500 | 18,737 | 74 | 368 | 0 |
| 25,000 | 200,000 | 3,330 | 21,443 | 152 | 1,911 | 16% |
| 37,500 | 300,000 | 5,000 | 25,947 | 146 | 1,780 | 30% |

The busiest node got at most 14,200 messages/s. Two earlier runs included the load VM that C found slow, and switched parameters: 20,000/s gave 16,420 with p99 2,308 ms and 18% failures, and
16,000/s gave 15,799 with 1,031 ms and 1.1%.

## Runs without a result

- Three started the load before every node served, and `bench` refused to begin.
- One lost nine of ten load processes, which our script restarted.
- One reported 609 violations; those that we read were absent keys. Our script had erased every storage disk for the next run during the read-back.
- One 12-node cluster did not start, because a killed process still held its port.
