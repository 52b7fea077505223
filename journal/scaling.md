# `boards` on 12 to 400 separate machines

Storage nodes are two-core VMs with five shards and 50,000 keys each. Load processes and coordinators are four-core VMs, one process each. The VMs
share their hosts, their speeds differ, and their network is a tunnel that uses their own cores. Each row is one run, so trust only large differences.
[small-machines.md](small-machines.md), [hot-nodes.md](hot-nodes.md) and [relays.md](relays.md) explain the bottlenecks and the changes.

```sh
jubilee bench --config cluster.yaml --workload boards --keys 2500000 --clients 1 --process-index $I --process-count $N --peers $PEERS \
  --peer-listen 0.0.0.0:7600 --history-dir history --commit-p99-limit 100ms --read-p99-limit 100ms --phase rate=12500,duration=30s
```

Latencies are those of commits, in ms, over the whole phase. Cores are those of the storage process, without the tunnel. With 50 nodes, one load process used coordinators.

## The curve

With [relays](relays.md), the lazy follower, admission per node and the changes for hot keys, in [runs K to O](#50-and-102-nodes-with-relays). [Its later run on 400 nodes](400-nodes-with-relays.md) has an entry of its own.

| Storage nodes | Highest rate with no more than 0.1% failures | Per node | Commit p99 | Most done at any offered rate | Per node | The same for 561a021 |
|---|---|---|---|---|---|---|
| 50, run M | 50,000 | 1,000 | 423 | 93,511 | 1,870 | 1,106 |
| 102, runs K and O | 127,500 | 1,250 | 513; 600 | 172,441; 163,297 | 1,691; 1,601 | 651 |
| 102 with the clients and hot keys of 400, run N | 76,500, for 5 minutes | 750 | 305 | 150,093 | 1,472 | |

Before those changes:

**400 nodes missed the target of 300,000 transactions/s by a factor of 2.5 in throughput, and of 6 with at most 0.1% failures.** No phase there had a commit p99 within 100 ms.

| Storage nodes | Highest rate with no more than 0.1% failures | Per node | Commit p99 | Most done at any offered rate | Per node |
|---|---|---|---|---|---|
| 12 | 12,000, the highest tried | 1,000 | 589 | | |
| 50, run F | 45,000 | 900 | 223 | 51,023 | 1,020 |
| 400, runs I and J | 50,000; 60,000 in H | 125; 150 | 194; 293 | 121,897 | 305 |
| 400, `boards-low-skew` | 60,000 in H | 150 | 221 | 143,452 | 359 |

The peak per node at 400 is 30% of that at 50, against a target of 80%. With hot keys no busier than at 50 it is 35%, so **the rest does not scale either**.
The forecast from 50 nodes was 150,000/s without failures, bound by the hot list. It was wrong in both the figure and the cause.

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

### Run F, with the changes for hot nodes

Twelve load processes and phases of 15 s, with the changes of edec046. The check found no violation in 4,159,743 transactions, with every key read back.

| Offered | Done | p50 | p99 | Failed | Median, busiest cores |
|---|---|---|---|---|---|
| 25,000, for the first 10 s after the preload | 25,010 | 63 | 1,607 | 0 | 0.62, 0.73 |
| 37,500 | 37,367 | 67 | 163 | 0 | 0.66, 0.78 |
| 45,000 | 44,876 | 77 | 223 | 0 | 0.67, 0.79 |
| 52,500 | 48,248 | 160 | 1,693 | 7.2% | 0.68, 0.81 |
| 60,000 | 51,023 | 183 | 1,710 | 15% | 0.68, 0.80 |
| `hot-list`, 6,000 for 10 s | 6,017 | 24 | **75** | 0 | 0.42, 0.58 |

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

## 400 nodes

One cluster of 2,000 shards, held for 25 minutes, with 10 coordinators. Four load processes used them. Phases lasted 8 to 12 s unless stated, which is too short to show that a rate holds.
*Packets* are thousands per second, received plus sent, on the median storage VM and on the one with the most. They identify a hot node, which the cores of its process do not.

| Run | Code | Load processes | Keys | Checked transactions | Violations | Clock error bound: median, most |
|---|---|---|---|---|---|---|
| G | e05ac5f | 96 | 2 million | 1,002,416 | 0 | 1.1, 64 ms |
| H, then I on the same data | e05ac5f, then the change of 39556f7 | 70 | 20 million | 18,741,410 | 0 | 1.4, 40 ms |
| J | The same as I | 70 | 20 million | 39,652,910 | 0 | 1.3, 31 ms |

No outcome stayed unknown, and only J read every key back. Its check took 18 s. Between H and I, every storage node was killed and restarted.
After G we left out 26 load VMs, six of them because their hosts took 0.4 to 1.5 cores. Before J we replaced three more for that reason.

### Before the timeouts were scaled: runs G and H

| Load | Offered | Done | p50 | p99 | Failed | Median, busiest cores | Packets |
|---|---|---|---|---|---|---|---|
| G: `boards`, the first load, 16 s | 100,000 | 28,890 | 317 | 4,686 | 70% | 0.52, 0.60 | 11.0, 31.9 |
| H: `boards` | 20,000 | 19,907 | 18 | 197 | 0 | 0.41, 0.59 | 4.5, 7.9 |
| | 40,000 | 35,133 | 60 | 4,559 | 4.9% | 0.55, 0.63 | 8.8, 21.5 |
| | 60,000 | 60,011 | 35 | 293 | 0 | 0.56, 0.66 | 8.2, 12.2 |
| | 80,000 | 48,364 | 182 | 4,407 | 37% | 0.55, 0.65 | 9.5, 26.3 |
| | 100,000 | 39,584 | 207 | 4,506 | 65% | 0.54, 0.61 | 10.1, 28.5 |
| `boards-low-skew` | 60,000 | 59,972 | 34 | 221 | 0 | 0.56, 0.66 | 8.2, 10.2 |
| | 100,000 | 99,665 | 53 | 390 | 0.34% | 0.54, 0.66 | 7.8, 13.5 |
| | 150,000 | 74,539 | 152 | 3,912 | 57% | 0.53, 0.60 | 10.1, 25.2 |
| | 200,000 | 85,326 | 169 | 4,061 | 61% | 0.54, 0.63 | 10.2, 27.0 |
| `boards --ids random` | 60,000 | 60,005 | 40 | 365 | 1 call | 0.55, 0.65 | 8.6, 13.1 |
| | 80,000 | 50,015 | 205 | 4,518 | 36% | 0.53, 0.59 | 10.3, 20.0 |
| | 100,000 | 69,111 | 704 | 3,975 | 29% | 0.57, 0.65 | 10.2, 17.6 |
| | 130,000 | 71,199 | 169 | 4,375 | 52% | 0.53, 0.61 | 10.4, 20.7 |

### After: runs I and J

In I, the host took 1.8 of the four cores of one load VM. That probably caused most failures up to 100,000/s, which were calls refused by a client.

| Load | Offered | Done | p50 | p99 | Failed | Median, busiest cores | Packets |
|---|---|---|---|---|---|---|---|
| I: `boards` | 20,000 | 19,974 | 18 | 110 | 0 | 0.36, 0.54 | 4.5, 9.2 |
| | 50,000 | 49,886 | 36 | 296 | 0.56% | 0.51, 0.65 | 7.8, 11.1 |
| | 80,000 | 79,283 | 47 | 1,058 | 0.92% | 0.54, 0.67 | 7.7, 12.8 |
| | 100,000 | 100,077 | 109 | 1,362 | 2.1% | 0.54, 0.66 | 7.8, 17.4 |
| | 125,000 | 116,395 | 356 | 1,840 | 9.8% | 0.53, 0.68 | 8.2, 18.7 |
| | 150,000 | 121,897 | 179 | 1,980 | 24% | 0.54, 0.65 | 8.2, 17.9 |
| J: `boards` | 30,000 | 29,879 | 24 | 217 | 0 | 0.48, 0.62 | 5.9, 9.9 |
| | 50,000 | 50,065 | 32 | 194 | 0 | 0.54, 0.64 | 7.7, 10.4 |
| For 5 minutes | 70,000 | 69,633 | 41 | 292 | 0.39% | 0.58, 0.65 | 8.0, 11.1 |
| After the faults below | 85,000 | 84,272 | 55 | 475 | 0.77% | 0.57, 0.67 | 7.6, 13.4 |
| | 100,000 | 68,036 | 507 | 4,551 | 32% | 0.57, 0.67 | 7.9, 17.4 |
| | 120,000 | 103,488 | 597 | 1,765 | 16% | 0.58, 0.67 | 8.0, 16.9 |
| `commits` | 30,000 | 30,019 | 26 | 134 | 0 | 0.55, 0.69 | 6.3, 9.4 |
| | 45,000 | 44,760 | 35 | 195 | 0.17% | 0.58, 0.68 | 7.4, 11.0 |
| | 60,000 | 47,767 | 136 | 4,485 | 7.8% | 0.57, 0.69 | 7.6, 16.0 |
| | 80,000 | 48,605 | 695 | 4,436 | 42% | 0.58, 0.69 | 7.7, 18.1 |
| `boards-low-skew` | 150,000 | 143,452 | 152 | 1,464 | 7.2% | 0.57, 0.67 | 9.0, 13.9 |
| | 200,000 | 141,925 | 149 | 2,038 | 36% | 0.56, 0.68 | 9.1, 14.3 |
| `boards`, the target | 300,000 | 60,234 | 236 | 4,448 | 82% | 0.57, 0.68 | 8.1, 18.0 |

The five minutes had a read p99 of 214 ms, about 1,170 list writes/s, 70 abandoned commits/s and 391 moves of leaders. Clients refused 48,410 of its 80,858 failed calls.
Seven load VMs and twelve storage VMs lost more than 0.45 cores to their hosts, two load VMs 1.7. No lower rate was run for five minutes.

### Faults, in run J at 50,000/s

| Phase | Healthy shards: commit p50, p99; read p99 | Failed | Affected transactions |
|---|---|---|---|
| No fault, with the history written ahead, 20 s | 34, 220; 116 | 1 | |
| 60 s, with a power loss of 4 storage nodes for 27 s, and of 7 of 70 load processes | 30, 300; 157 | 0 | p99 579 ms; none failed |
| 30 s, with one shard cut off for 17 s | 32, 171; 115 | 619 steps skipped after a failed one | 2,799 failed |

The commit p99 was 1.36 and 0.77 times normal, within the target of 2. Both cover whole phases, and the lost processes took a tenth of the load with them.
The check recovered 306 transactions of those processes.

### Bottlenecks

**1. Retries made a slow node slower (partly fixed).** In H, throughput fell as the load rose, and the collapse lasted until the load stopped. At 40,000/s, two nodes
logged 17,000 and 18,000 messages/s, where a hot card has about 670 accesses/s. Random IDs and thinner hot keys only moved the storm to other nodes, so the
choice of the status shard, my first guess, was not the cause. We read the following from the code; we did not count messages by kind:

- A client or agent took 50 ms without any reply from a node for a failure. At 50 nodes a slow node still answers something in that time. At 400, a client sends it about 20 frames per second, and a peer far fewer.
- Each such timeout moved the route to a follower, polled it every 6 to 18 ms, and sent copies to the leader.
- Every agent with an undecided version asked its status shard every 250 ms, and repeated the query after 100 ms. That load grows with the backlog of the slow shard.

39556f7 multiplies those times by 5 at 2,000 shards, and drops the periodic query. On the same data, 100,000/s offered went from 39,584 done to 100,077, and the busiest node from 28,500
packets/s to 17,400. That is one pair of runs, with all changes together. The price is that a paused node is suspected 200 ms later, and marked down 600 ms later.
**Overload still collapses:** J did 68,036 of 100,000 and 60,234 of 300,000. A client throttles only when a quarter of its calls are slow, so nothing limits the calls to one saturated shard.

**2. Packets fill every node at a quarter of the target.** At 70,000/s the hosts measured a median of 96% of the VMs' cores. The median storage VM had 46 packets per transaction, against about 12 at 50 nodes and 35,000/s.
Frames rarely share a packet or an acknowledgment, and Raft rounds cost the same at any rate. With hosts that take processor time at random, that leaves no slack, and some node or client is always slow.

CPU profiles of 5 s at 70,000/s are flat, and the process is less than half of the VM's 1.3 busy cores:

| Node | Profiled cores | Agents | Raft loop | Log | Reading frames | Garbage collection | System calls, within those |
|---|---|---|---|---|---|---|---|
| Most packets | 0.48 | 27% | 21% | 15% | 18% | 9% | 27% |
| Median | 0.54 | 16% | 33% | 16% | 13% | 9% | 30% |

**3. Conditions on the contractor's field fail first.** From 70,000/s on, about 0.1% of the transactions fail even in seconds without a refusal. The sampled errors name the access lists of the four contractor boards, and half are the
steps skipped after them. By calculation each such field then gets 41 writes and 17 conditions per second. They take turns, at one commit latency of 41 ms each, so the field is saturated.
The workload has four such boards at any rate, so 300,000/s with 0.1% failures would need commits of about 10 ms. We did not change the workload to avoid this.

**4. Hot cards, not the hot list.** In saturation, five or more nodes have twice the packets of the median. `boards-low-skew` gains only 18% over the best `boards` phase.

Not tried then, in the order of expected gain: a limit of concurrent calls per shard; one status query in flight per pair of nodes; the longest Raft pause on every small node of a large cluster; and requests through one node of each group.
The emulation at 50 nodes missed bottleneck 1 because it multiplied connections but not nodes, and silence is judged per node.

## 50 and 102 nodes with relays

Three clusters. On each, the versions ran one after another on erased disks. One load process used two coordinators. Phases lasted 8 to 20 s unless stated.
*Busy* is the cores of the median VM with its tunnel, which saturates at about 1.4 of 2 or 2.4 of 4. Packets are thousands per second.

| Run | Code | Storage nodes, load VMs | Checked transactions | Violations | Clock error bound: median, most |
|---|---|---|---|---|---|
| K | a4937e3 | 102, 20 | 8,845,987 | 0 | 0.8, 44 ms |
| L | The same, emulating 400 | The same cluster | Unchecked | | |
| M | dad449d | 50, 11 | 3,586,398 | 0 | 1.5, 10 ms |
| N | e9642ae, emulating 400 | 102, 20 | 31,585,094 | 0 | 0.9, 7 ms |
| O | e9642ae | The same cluster | 7,510,824 | 0 | 0.7, 2 ms |

Each checked run read every key back, and left no outcome unknown. The runs of 561a021, and the one with relays on 50 nodes, are unchecked.

### Old against new

| Run | Offered | Done | p50 | p99 | Failed | Node: busy, packets | Load VM: busy, packets |
|---|---|---|---|---|---|---|---|
| 102 nodes, 561a021 | 30,000 | 29,984 | 38 | **91** | 0 | 1.10, 6.3 | 1.70, 17.7 |
| | 51,000 | 50,918 | 53 | 134 | 0 | 1.19, 7.9 | 2.00, 24.9 |
| | 76,500 | 64,646 | 145 | 2,501 | 15% | 1.29, 9.7 | 2.14, 25.8 |
| | 102,000 | 66,106 | 200 | 2,267 | 39% | 1.30, 9.8 | 2.17, 25.0 |
| | 204,000 | 66,444 | 185 | 786 | 69% | 1.32, 9.9 | 2.22, 24.9 |
| K, the first load on these VMs | 30,000 | 30,208 | 136 | 1,597 | 0.13% | 0.95, 4.6 | 1.04, 5.0 |
| K | 51,000 | 50,935 | 77 | 150 | 0 | 0.99, 5.0 | 1.19, 6.1 |
| | 76,500 | 76,489 | 89 | 192 | 0 | 1.08, 4.9 | 1.23, 5.3 |
| | 102,000 | 101,944 | 105 | 320 | 1 call | 1.16, 5.2 | 1.34, 5.0 |
| | 127,500 | 127,419 | 135 | 513 | 0 | 1.27, 5.8 | 1.50, 5.1 |
| | 204,000 | 172,441 | 304 | 1,784 | 16% | 1.44, 7.0 | 2.05, 5.2 |
| O, below the rate at which clients use relays | 25,000 | 24,911 | 35 | **79** | 0 | 1.03, 4.9 | 1.55, 15.1 |
| O | 76,500 | 76,933 | 100 | 496 | 0 | 1.09, 4.6 | 1.16, 5.0 |
| | 127,500 | 128,086 | 140 | 600 | 0 | 1.32, 5.9 | 1.42, 5.1 |
| | 255,000 | 163,297 | 357 | 3,023 | 39% | 1.45, 6.7 | 1.94, 5.2 |
| O, `commits` | 51,000 | 50,844 | 91 | 186 | 0 | 1.07, 4.5 | 1.08, 5.3 |
| | 76,500 | 76,153 | 118 | 410 | 0 | 1.23, 5.2 | 1.23, 5.0 |
| | 102,000 | 99,333 | 200 | 1,187 | 2.0% | 1.38, 6.4 | 1.43, 5.1 |
| 50 nodes, 561a021 | 15,000 | 15,020 | 40 | 109 | 0 | 1.05, 5.7 | 1.42, 13.3 |
| | 25,000 | 24,958 | 54 | 129 | 0 | 1.11, 6.7 | 1.67, 17.3 |
| | 37,500 | 37,747 | 82 | 1,211 | 0 | 1.24, 8.2 | 1.98, 19.3 |
| | 50,000 | 48,963 | 93 | 1,684 | 4.8% | 1.31, 9.1 | 1.97, 20.1 |
| | 125,000 | 55,315 | 157 | 550 | 57% | 1.34, 9.5 | 2.28, 19.7 |
| M, the first load on these VMs | 15,000 | 15,004 | 54 | 504 | 0 | 0.92, 4.3 | 1.49, 11.0 |
| M, too few nodes for relays | 25,000 | 24,957 | 58 | 158 | 0 | 0.98, 5.4 | 1.57, 14.1 |
| | 37,500 | 37,364 | 67 | 225 | 0 | 1.14, 6.6 | 1.90, 16.0 |
| | 50,000 | 49,628 | 92 | 423 | 0 | 1.27, 7.9 | 2.12, 17.4 |
| | 62,500 | 61,432 | 113 | 580 | 1.7% | 1.35, 8.5 | 2.21, 17.7 |
| | 125,000 | 93,511 | 334 | 1,521 | 26% | 1.50, 9.3 | 2.56, 17.5 |
| The same with relays allowed | 15,000 | 14,902 | 50 | 127 | 0 | 0.97, 4.5 | 1.31, 11.6 |
| | 25,000 | 24,912 | 84 | 165 | 0 | 0.92, 3.6 | 0.98, 3.3 |
| | 37,500 | 37,440 | 91 | 186 | 0 | 0.96, 3.7 | 0.98, 3.3 |
| | 50,000 | 49,844 | 108 | 241 | 0 | 1.07, 4.1 | 1.11, 3.2 |
| | 62,500 | 62,439 | 125 | 419 | 0 | 1.18, 4.5 | 1.22, 3.3 |
| | 125,000 | 99,007 | 367 | 1,929 | 23% | 1.44, 5.0 | 1.94, 3.6 |

The peak on 102 nodes rose 2.6 times, and at 51,000/s the median commit became 24 ms slower. On 50 nodes the peak rose 1.7 times without relays, so they are not the only cause.
Relays add 6% to that peak and 12 to 33 ms to the median, so they stay off below 64 nodes. A load VM of that cluster lost two cores to its host throughout.

The first load on fresh VMs is slow for about 10 s, whatever the rate, and later runs on the same VMs are not. In K it caused 143 moves of leaders.

### 102 nodes with the clients and hot keys of 400

The emulation of the build 3d6a2f6 (not kept), without its aligned writes: cells of 10 nodes, 80 library clients, and four times the share of the list, the top card and the contractor case.
So 76,500/s gives each node, and each of those keys, the rate of the target. A node still has 9 relays for its status queries instead of 39, and the tunnel a quarter of the peers. L did not use the coordinators.

| Run | Offered | Stands for | Done | p50 | p99 | Read p99 | Failed |
|---|---|---|---|---|---|---|---|
| L | 30,000 | 118,000 | 29,914 | 84 | 195 | 140 | 0 |
| L, 50 s | 76,500 | 300,000 | 76,311 | 104 | 287 | 202 | 0 |
| L | 102,000 | 400,000 | 101,420 | 125 | 622 | 488 | 0.31% |
| | 153,000 | 600,000 | 123,904 | 354 | 4,137 | 2,701 | 17% |
| N, the first load on these VMs | 40,000 | 157,000 | 40,252 | 111 | 1,137 | 669 | 49 calls |
| **N, 5 minutes** | 76,500 | 300,000 | 76,444 | 110 | 305 | 200 | 18 calls |
| N | 102,000 | 400,000 | 102,537 | 140 | 835 | 462 | 0.14% |
| | 170,000 | 667,000 | 150,093 | 201 | 1,498 | 1,186 | 12% |

In L, the busiest node had 18,000 messages/s and the median 8,000. Its last phase collapsed the list, with 22,000 failures besides refusals and skipped steps. In N there were none, since
[a full key slows its writers](node-admission.md). During the five minutes the hosts measured a median of 88% of the VMs' cores, and a node had 0.8 GB resident at the end of the run.
The per-second p99 fell from 280 to 250 ms after two minutes, when the nodes that the first load had slowed accepted leaders again.

| Fault, in N at 53,550/s | Healthy shards: commit p50, p99; read p99 | Failed | Affected transactions |
|---|---|---|---|
| None, with the history written ahead, 12 s | 98, 224; 166 | 0 | |
| 45 s, with a power loss of 2 storage nodes for 15 s, and of 2 of 20 load processes | 94, 207; 143 | 0 | p99 740 ms; none failed |
| 25 s, with one shard cut off for 13 s | 96, 216; 156 | 40 skipped steps; 1 read that waited for that shard | 4,096 failed |

### Forecast for 400 nodes

| Target | Forecast |
|---|---|
| 300,000/s for 5 minutes with at most 0.1% failures | Probably met |
| A p99 of 100 ms at that rate | Missed: 300 to 500 ms. Clients that use no relays, below about 110,000/s, get nearer. |
| A peak per node of 80% of that at 50 | Probably missed: N had 79%, and 400 nodes have more slow ones |
| `commits` | 200,000 to 300,000/s |

The previous forecast, from 50 nodes, was too high by a factor of 3. This one was [too high as well](400-nodes-with-relays.md#against-the-forecast).

## Runs without a result

- A count of packets with 400 local processes: the machine was overloaded by other jobs, and the load processes lost each other.
- Three started the load before every node served, and `bench` refused to begin.
- One lost nine of ten load processes, which our script restarted.
- One reported 609 violations; those that we read were absent keys. Our script had erased every storage disk for the next run during the read-back.
- One 12-node cluster did not start, because a killed process still held its port.
