# Where the time goes: the tool

State: built. [time-at-full-size.md](time-at-full-size.md) has its first table of the main job at full size. [benchmarks.md](../docs/benchmarks.md#time-accounting) defines the figures.

## Problem

[The last run on 400 nodes](400-nodes-after-the-hot-key-fixes.md) took its causes from several scripts, and had no split of a request's latency. Such a run is costly and hard to repeat.
So one run must give the limit, the long tail of each step, the parts of a request, the shares of each machine's time, and why the slowest were slowest. It must do so in an overload too.

## Design

Only the chosen options were built. The others were rejected by reasoning, without numbers.

| Question | Chosen | Rejected |
|---|---|---|
| Parts of a request | The client records the requests of a sampled call, and follows the last reply of each round backward. Replies already state the agent's time, the queueing and whether the request waited. | Timestamps in messages: exact, but every message and the agent would pay. Percentiles of each part: they do not add up to a latency. |
| Counters of a node | An option of the status request, which waits at most 250 ms for the agents. Rates use the node's own clock. | `/metrics`: a scrape fails when the agents are late, and needs another port. A monitor on each host: one more process to start and collect. |
| Shares of a machine | The process's CPU time against `/proc/stat` of the cores on which it may run. The remainder is printed. | The whole machine: wrong for pinned processes. Sums of thread states: they have no fixed total. |
| Why a machine is slow | Each figure against the median machine's, with a least ratio and a least excess. | Absolute thresholds: the VMs differ between runs. |

New in the product: the count, sum and minimum of log syncs, the relayed requests, the long delays of the Raft tick, and the trace. A call without a trace pays one context lookup for each operation, and three nil checks for each request.

## Validation

`benchmarks/planted-causes.sh`: six nodes and three load processes on two or three cores of a shared machine with a load average above 50. `boards` at 600/s for 20 s, one run each.
Only 6 or 7 sampled calls of each kind are in the slowest 1%, so the ranking is noisy at this size. The findings use all samples and the counters.

| Planted | What the table said |
|---|---|
| Nothing | No finding. Unattributed: 1.1% of the cores, and 0.1 to 0.3 ms of a call. |
| Node 3 shares one core with eight busy loops | Node 3, slower machine: runnable without a core 189% (median 49%). No other finding. It ranked only third by the time of slow calls. |
| Node 3 delays each message by up to 30 ms | Node 3 has 94% of the slow time; slower machine: transit 41 ms (median 5.8). One other node was waiting for others. |
| One hot key (`hot-update`, 200/s) | Its node has 100% of the slow time; more work: 385 requests/s (median 50), 142 writes/s of one key; waiting for locks. One other node had more frames. |
| Node 3 is paused for 4 s | Node 3, fault: stalled for 4.1 s, five leaderships ended. Two others: fault of a peer or a link. |
| Node 3 is killed before the timed run | Node 3, fault: no counters, 22 unanswered polls. Another node: more work, with 8 leaders (median 5). |
| Load process 1 shares a core with eight busy loops | It has 100% of the slow time; slower machine: runnable 86% (median 40%), start delay 6.1 ms (median 2.0). No node had a finding. |
| Load process 1 is killed | The run fails, and the tables remain: 2 of 3 processes, and process 1 as a fault. |
| 30,000/s, of which 98% fail | All machines were measured, with no finding. 3.2 to 5.0 s of the latency was the start delay of the starved load processes. |
| 60 nodes on three cores; 99% fail | All 60 were measured, 10 for less than 80% of the time. Many were named for one unanswered poll. |
| Nodes of 0.5.0 | The parts of calls and the request rates, but no shares of the nodes. |

Slow syncs, steal and saturation were planted only in unit tests. 1,400 machines were analyzed only there too, and the tables then stay below 160 lines.

What the validation corrected:

- The sync floor first came from the flow control's service time, which subtracts a time per byte: 0.036 ms, against a shortest sync of 0.14 ms.
- A pause first made two healthy nodes faults, since requests also repeat there during an election. A node now measures its own stalls, and mere effects have another label.
- With a delay of up to 500 ms on one of three nodes, 6 of 10 runs of 5 s did not name that node. In one that I examined, calls spent most of their time before their rounds, and fewer than 20 rounds of the node were sampled.
  Two such runs named a healthy node, and I did not find why it had a long transit. Nodes now also report their queueing and throttle. That case was not run again.

## Limits of the method

- The wait for admission belongs to no node. The *saturation* findings are the evidence for it, from one sample per poll.
- A request belongs to the leader that the client last knew. During a change of leaders it may have gone to another replica, and a slow relay shows as transit of its whole cell.
- The wait in a node's sockets is part of the transit. The store's time is not split into replication and sync; the nodes' table has the sync time.
- Idle time is split only into the wait for the disk and the rest. What the requests waited for is in the rows below it.
- Elections and handovers are counted together. The steps have the times of load processes, not of nodes, and the check has one time.

## Cost

Three nodes, 2,000/s for 6 s, on three cores at a load average above 100. The builds alternated, and the last four runs of each had the opposite order.

| | Transactions/s per core | Commit p50 in ms |
|---|---|---|
| 0.5.0 | 1142, 1020, 1183, 1148, 1129, 982, 1085 | 25, 25, 17, 34, 28, 25, 25 |
| This code | 1292, 1161, 1236, 1086, 1101, 1057, 1134 | 30, 20, 36, 20, 23, 22, 39 |
| With `--time-accounting` | 1198, 1486, 1304, 1045, 1110, 1083, 1212 | 37, 73, 42, 26, 24, 26, 45 |

The work per core shows no cost within the noise. But with the accounting, the commit p50 was higher in all seven pairs, by 1 to 53 ms, and I did not isolate why.
These runs trace a tenth of the calls and poll each second. Five minutes at 300,000/s trace one call in 450, and poll a node every 10 s.

## A small table, from a busy shared machine

This is **not the main job**: the delayed node of above in another run, with all processes on the same three cores. It predates the two rows of saturation.

The job took 26.3 s. 13720 transactions were checked, with no violation.

| Step: seconds from its start until the load processes had finished | Finished | 50% | 90% | Last | Long tail | Last process |
|---|---|---|---|---|---|---|
| start | 3 of 3 | 0.29 | 0.44 | 0.44 | 0 | process-2 |
| preload | 3 of 3 | 0.75 | 0.76 | 0.76 | 0 | process-2 |
| warm-up of phase 1 | 3 of 3 | 2.1 | 2.1 | 2.1 | 0 | process-1 |
| load of phase 1 | 3 of 3 | 20.0 | 20.0 | 20.0 | 0 | process-1 |
| drain of phase 1 | 3 of 3 | 0.15 | 0.15 | 0.15 | 0 | process-2 |
| settlement | 3 of 3 | 0.01 | 1.6 | 1.6 | 0 | process-0 |
| read-back | 3 of 3 | 0.17 | 0.18 | 0.18 | 0 | process-0 |
| check, which all processes end together | 1 of 1 | 0.30 | 0.30 | 0.30 | 0 | process-0 |

#### Phase 1: `boards` on 6 storage nodes, from 3 load processes

Offered 600/s for 20.0 s, and done 611/s. Failed: 0.000%.

The measured machines have 3 cores, of which the hosts withheld 0.11. The processes used 2.1, or 3489 µs per transaction.

| CPU roofline of `boards`, for | µs per transaction | Highest rate: cores / cost | Without stolen cores | Least time for this work, s | Time / least time | Used CPU / cost |
|---|---|---|---|---|---|---|
| few nodes, whose messages and syncs are shared | 115 | 26137 | 25196 | 0.47 | 42.8 | 30.4 |
| 400 nodes, where almost nothing is shared | 1293 | 2321 | 2237 | 5.3 | 3.8 | 2.7 |

| Latency, ms | p50 | p99 | Floor | p50 / floor | How the floor is counted |
|---|---|---|---|---|---|
| Read | 48.3 | 122 | 0.07 | 669 | 2 round trips of 0.036 |
| Commit | 72.8 | 238 | 0.42 | 173 | 4 round trips, and 2 syncs of 0.138 |

Null system on the same machines: not measured

| Critical path of 10% of the calls, mean ms | Read, typical | Read, slowest 1% | Commit, typical | Commit, slowest 1% |
|---|---|---|---|---|
| Start delay in the load generator | 0.68 | 0.91 | 1.1 | 2.4 |
| Admission and throttle | 0.02 | 0.01 | 0 | 0 |
| Retransmission, or no reply | 0 | 0 | 0 | 0 |
| Transit: network, relays, receive queues | 25.3 | 87.2 | 26.2 | 122 |
| Queueing in the node | 19.5 | 35.2 | 23.4 | 91.3 |
| Waiting for other shards or locks | 1.6 | 5.7 | 5.7 | 30.6 |
| Store: replication and sync | 2.5 | 10.4 | 9.5 | 35.6 |
| Between rounds: backoff, closure | 0.01 | 0 | 0.63 | 0.29 |
| Unattributed | 0.16 | 0.18 | 0.20 | 0.19 |
| **Latency** | 49.8 | 140 | 66.8 | 283 |
| Rounds | 1.00 | 2.2 | 2.1 | 3.3 |
| Sampled calls | 59 | 6 | 65 | 7 |

##### Storage nodes

6 of 6 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 6.0 | 5.5 | 8.5 | 8.5 | storage-3 |
| Computing: GC | 0.17 | 0.16 | 0.26 | 0.26 | storage-1 |
| Sending: system time, also of disk calls | 3.0 | 2.8 | 3.9 | 3.9 | storage-3 |
| Sending: interrupts | 4.6 | 4.6 | 4.6 | 4.6 | storage-4 |
| Other processes, such as a tunnel | 72.2 | 72.8 | 73.0 | 73.0 | storage-6 |
| Stolen by the host | 3.6 | 3.6 | 3.6 | 3.6 | storage-4 |
| Idle while a thread waits for the disk | 0.80 | 0.80 | 0.80 | 0.80 | storage-4 |
| Idle otherwise | 9.6 | 9.6 | 9.6 | 9.6 | storage-4 |
| Unattributed | 0.12 | 0.13 | 0.14 | 0.14 | storage-1 |
| **What a round on a critical path waits for, ms** |  |  |  |  |  |
| Retransmission, or no reply | 0 | 0 | 0 | 0 |  |
| Transit: network, relays, receive queues | 8.5 | 2.6 | 37.6 | 37.6 | storage-3 |
| Queueing in the node | 7.6 | 3.2 | 25.7 | 25.7 | storage-3 |
| Waiting for other shards or locks | 1.9 | 2.2 | 2.8 | 2.8 | storage-6 |
| Store: replication and sync | 4.1 | 3.1 | 8.7 | 8.7 | storage-3 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 27.5 | 25.6 | 36.9 | 36.9 | storage-3 |
| Event loop busy, % of the time | 36.4 | 36.8 | 37.4 | 37.4 | storage-1 |
| Wait of a task for the event loop, ms | 0.17 | 0.13 | 0.37 | 0.37 | storage-3 |
| Log sync in progress, % of the time | 58.2 | 57.8 | 59.4 | 59.4 | storage-1 |
| Duration of a log sync, ms | 2.0 | 2.0 | 2.0 | 2.0 | storage-2 |
| Shortest round trip before the load, ms | 0.04 | 0.04 | 0.05 | 0.05 | storage-3 |
| Requests in progress | 7.1 | 4.6 | 17.8 | 17.8 | storage-3 |
| CPU time per frame, µs | 40957 | 137 | 245061 | 245061 | storage-3 |
| Requests/s | 544 | 540 | 559 | 559 | storage-5 |
| Received frames/s | 1547 | 1815 | 1938 | 1938 | storage-1 |
| Relayed requests/s | 0 | 0 | 0 | 0 |  |
| Shards led | 5.0 | 5.0 | 5.0 | 5.0 |  |
| Writes/s of the hottest key | 0 | 0 | 0 | 0 |  |
| Reads/s of the hottest key | 0 | 0 | 0 | 0 |  |
| Restarts | 0 | 0 | 0 | 0 |  |
| Stalls of 500 ms or more, s in all | 0 | 0 | 0 | 0 |  |
| Unanswered polls | 0 | 0 | 0 | 0 |  |
| Slowest answer to a poll, ms | 67.5 | 64.6 | 77.6 | 77.6 | storage-1 |
| Leaderships ended by an election or a handover | 0 | 0 | 0 | 0 |  |
| Retransmitted TCP segments, % | 0.33 | 0.33 | 0.33 | 0.33 | storage-1 |
| Dropped frames/s | 0 | 0 | 0 | 0 |  |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| storage-3 | 90.7 | Transit: network, relays, receive queues | **slower machine**: Transit: network, relays, receive queues, ms 37.6 (median 2.6). **waiting for others**: Store: replication and sync, ms 8.7 (median 3.1). |
| storage-4 | 6.0 | Waiting for other shards or locks | none |
| storage-2 | 3.2 | Waiting for other shards or locks | none |
| storage-1 | 0.12 | Transit: network, relays, receive queues | none |

##### Load processes

3 of 3 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 3.0 | 2.8 | 3.4 | 3.4 | process-0 |
| Computing: GC | 0 | 0 | 0 | 0 |  |
| Sending: system time, also of disk calls | 2.5 | 2.4 | 2.9 | 2.9 | process-0 |
| Sending: interrupts | 4.6 | 4.6 | 4.6 | 4.6 | process-0 |
| Other processes, such as a tunnel | 75.9 | 76.3 | 76.4 | 76.4 | process-1 |
| Stolen by the host | 3.6 | 3.6 | 3.6 | 3.6 | process-0 |
| Idle while a thread waits for the disk | 0.80 | 0.80 | 0.80 | 0.80 | process-0 |
| Idle otherwise | 9.5 | 9.5 | 9.5 | 9.5 | process-0 |
| Unattributed | 0.08 | 0.08 | 0.10 | 0.10 | process-2 |
| **What a call waits for, ms** |  |  |  |  |  |
| Start delay in the load generator | 1.2 | 1.2 | 1.3 | 1.3 | process-0 |
| Admission and throttle | 0.01 | 0.01 | 0.01 | 0.01 | process-0 |
| Retransmission, or no reply | 0 | 0 | 0 | 0 |  |
| Transit: network, relays, receive queues | 27.9 | 26.9 | 29.8 | 29.8 | process-1 |
| Queueing in the node | 21.4 | 21.0 | 22.4 | 22.4 | process-1 |
| Waiting for other shards or locks | 2.1 | 1.9 | 3.3 | 3.3 | process-2 |
| Store: replication and sync | 8.8 | 8.6 | 9.7 | 9.7 | process-1 |
| Between rounds: backoff, closure | 0.08 | 0.07 | 0.14 | 0.14 | process-0 |
| Unattributed | 0.19 | 0.18 | 0.20 | 0.20 | process-2 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 20.1 | 18.8 | 23.2 | 23.2 | process-0 |
| CPU time per call, µs | 802 | 746 | 916 | 916 | process-0 |
| Calls/s | 204 | 205 | 207 | 207 | process-0 |
| Retransmitted TCP segments, % | 0.33 | 0.33 | 0.33 | 0.33 | process-2 |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| process-1 | 48.6 | Transit: network, relays, receive queues | none |
| process-2 | 42.9 | Transit: network, relays, receive queues | none |
| process-0 | 8.5 | Transit: network, relays, receive queues | none |
