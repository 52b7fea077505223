# The generated tables of the run on 400 machines at 8c5bf000

[time-at-full-size.md](time-at-full-size.md) has the method and the conclusions. This is the unedited output of `jubilee bench --time-accounting`.

## Time accounting

The job took 160 s. 13474544 transactions were checked, with no violation.

| Step: seconds from its start until the load processes had finished | Finished | 50% | 90% | Last | Long tail | Last process |
|---|---|---|---|---|---|---|
| start | 84 of 84 | 0.76 | 1.1 | 2.0 | 0.90 | process-11 |
| preload | 84 of 84 | 11.3 | 12.6 | 16.9 | 4.3 | process-57 |
| warm-up of phase warm | 84 of 84 | 5.3 | 5.9 | 7.8 | 1.9 | process-11 |
| load of phase warm | 84 of 84 | 10.0 | 10.0 | 10.0 | 0.04 | process-78 |
| drain of phase warm | 84 of 84 | 0.33 | 0.50 | 1.4 | 0.95 | process-57 |
| warm-up of phase half | 84 of 84 | 9.5 | 9.8 | 11.2 | 1.5 | process-57 |
| load of phase half | 84 of 84 | 20.0 | 20.0 | 20.1 | 0.09 | process-2 |
| drain of phase half | 84 of 84 | 3.8 | 4.0 | 4.9 | 0.95 | process-57 |
| warm-up of phase main | 84 of 84 | 10.0 | 10.1 | 10.4 | 0.37 | process-78 |
| load of phase main | 84 of 84 | 30.0 | 30.0 | 30.6 | 0.62 | process-57 |
| drain of phase main | 84 of 84 | 5.1 | 6.1 | 6.2 | 0.11 | process-61 |
| warm-up of phase after | 84 of 84 | 10.0 | 10.0 | 10.6 | 0.61 | process-2 |
| load of phase after | 84 of 84 | 15.0 | 15.0 | 15.2 | 0.20 | process-11 |
| drain of phase after | 84 of 84 | 3.7 | 4.4 | 4.6 | 0.16 | process-11 |
| settlement | 84 of 84 | 0.03 | 0.04 | 0.89 | 0.85 | process-57 |
| read-back | 84 of 84 | 0.25 | 0.36 | 4.1 | 3.7 | process-28 |
| check, which all processes end together | 1 of 1 | 16.9 | 16.9 | 16.9 | 0 | process-0 |

### Phase warm: `boards` on 400 storage nodes, from 84 load processes

Offered 30000/s for 10.0 s, and done 30056/s. Failed: 0.000%.

The measured machines have 1220 cores, of which the hosts withheld 178. The processes used 168, or 5590 µs per transaction.

| CPU roofline of `boards`, for | µs per transaction | Highest rate: cores / cost | Without stolen cores | Least time for this work, s | Time / least time | Used CPU / cost |
|---|---|---|---|---|---|---|
| few nodes, whose messages and syncs are shared | 114 | 10670567 | 9117606 | 0.03 | 355 | 48.9 |
| 400 nodes, where almost nothing is shared | 1288 | 946949 | 809133 | 0.32 | 31.5 | 4.3 |

| Latency, ms | p50 | p99 | Floor | p50 / floor | How the floor is counted |
|---|---|---|---|---|---|
| Read | 59.8 | 548 | 3.2 | 18.9 | 2 round trips of 1.578 |
| Commit | 102 | 625 | 6.7 | 15.2 | 4 round trips, and 2 syncs of 0.199 |

Null system on the same machines: at 30,000/s commits 58/403 ms and reads 34/295; at 150,000/s 119/1,054 and 75/747, with 0.06% lost; at 300,000/s medians of 274 and 187, with 3.4% lost

| Critical path of 10% of the calls, mean ms | Read, typical | Read, slowest 1% | Commit, typical | Commit, slowest 1% |
|---|---|---|---|---|
| Start delay in the load generator | 0.59 | 32.5 | 0.52 | 27.8 |
| Admission and throttle | 0.02 | 15.7 | 0.01 | 26.1 |
| Retransmission, or no reply | 4.9 | 90.5 | 4.6 | 112 |
| Transit: network, relays, receive queues | 39.7 | 461 | 66.7 | 602 |
| Queueing in the node | 5.5 | 23.9 | 8.6 | 22.4 |
| Waiting for other shards or locks | 4.6 | 119 | 8.0 | 46.6 |
| Store: replication and sync | 4.7 | 31.7 | 13.6 | 31.4 |
| Between rounds: backoff, closure | 0 | 0.88 | 0.02 | 9.9 |
| Unattributed | 0.13 | 7.9 | 0.20 | 8.5 |
| **Latency** | 60.1 | 783 | 102 | 887 |
| Rounds | 1.1 | 3.3 | 2.2 | 2.7 |
| Sampled calls | 1492 | 150 | 1480 | 148 |

#### Storage nodes

400 of 400 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 9.4 | 9.3 | 11.6 | 16.8 | storage-316 |
| Computing: GC | 0.24 | 0 | 0.70 | 2.5 | storage-332 |
| Sending: system time, also of disk calls | 5.6 | 5.5 | 6.8 | 8.9 | storage-330 |
| Sending: interrupts | 5.6 | 5.9 | 6.8 | 7.4 | storage-198 |
| Other processes, such as a tunnel | 19.1 | 20.4 | 23.5 | 27.8 | storage-316 |
| Stolen by the host | 14.9 | 8.3 | 43.4 | 70.5 | storage-184 |
| Idle while a thread waits for the disk | 2.5 | 2.5 | 3.3 | 5.0 | storage-105 |
| Idle otherwise | 42.5 | 45.9 | 54.2 | 71.7 | storage-149 |
| Unattributed | 0.05 | 0.07 | 0.28 | 3.3 | storage-128 |
| **What a round on a critical path waits for, ms** |  |  |  |  |  |
| Retransmission, or no reply | 3.5 | 0 | 10.1 | 73.6 | storage-332 |
| Transit: network, relays, receive queues | 37.9 | 37.2 | 48.7 | 74.4 | storage-316 |
| Queueing in the node | 3.4 | 1.3 | 9.0 | 44.7 | storage-316 |
| Waiting for other shards or locks | 4.8 | 1.9 | 11.8 | 58.8 | storage-320 |
| Store: replication and sync | 5.6 | 5.3 | 7.4 | 44.6 | storage-347 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 14.6 | 10.6 | 32.0 | 89.0 | storage-316 |
| Event loop busy, % of the time | 30.2 | 28.9 | 39.1 | 71.3 | storage-316 |
| Wait of a task for the event loop, ms | 0.26 | 0.17 | 0.52 | 3.2 | storage-316 |
| Log sync in progress, % of the time | 52.2 | 50.8 | 69.8 | 83.2 | storage-244 |
| Duration of a log sync, ms | 2.3 | 1.5 | 5.0 | 15.2 | storage-184 |
| Shortest round trip before the load, ms | 1.8 | 1.6 | 2.8 | 8.5 | storage-95 |
| Reported queueing, ms | 4.8 | 2.0 | 13.0 | 79.0 | storage-316 |
| New calls that it throttles, % | 0.06 | 0 | 0 | 22.8 | storage-316 |
| Requests in progress | 4.8 | 3.3 | 9.7 | 50.7 | storage-372 |
| CPU time per frame, µs | 128 | 99.0 | 179 | 1132 | storage-332 |
| Requests/s | 537 | 505 | 704 | 1388 | storage-148 |
| Received frames/s | 2946 | 3094 | 3873 | 5456 | storage-387 |
| Relayed requests/s | 723 | 770 | 1145 | 1627 | storage-53 |
| Shards led | 5.0 | 5.0 | 5.7 | 13.3 | storage-148 |
| Writes/s of the hottest key | 6.0 | 0 | 0 | 501 | storage-312 |
| Reads/s of the hottest key | 8.2 | 0 | 0 | 408 | storage-41 |
| Restarts | 0 | 0 | 0 | 0 |  |
| Stalls of 500 ms or more, s in all | 0 | 0 | 0 | 0 |  |
| Unanswered polls | 0 | 0 | 0 | 0 |  |
| Slowest answer to a poll, ms | 209 | 205 | 240 | 757 | storage-332 |
| Leaderships ended by an election or a handover | 0.22 | 0 | 0 | 6.0 | storage-251 |
| Retransmitted TCP segments, % | 0.07 | 0.07 | 0.10 | 0.23 | storage-184 |
| Dropped frames/s | 0 | 0 | 0 | 0 |  |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| storage-347 | 5.5 | Transit: network, relays, receive queues | **more work**: Requests/s 951 (median 505); Shards led 10.0 (median 5.0). **fault of a peer or a link**: Retransmission, or no reply, ms 17.9 (median 0). **waiting for others**: Store: replication and sync, ms 44.6 (median 5.3). |
| storage-316 | 5.0 | Transit: network, relays, receive queues | **slower machine**: Threads runnable without a core, % of the cores 89.0 (median 10.6); Duration of a log sync, ms 8.2 (median 1.5). **saturation**: Reported queueing, ms 79.0 (median 2.0); New calls that it throttles, % 22.8 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 34.9 (median 0). **waiting for others**: Store: replication and sync, ms 15.3 (median 5.3). |
| storage-187 | 2.6 | Transit: network, relays, receive queues | **slower machine**: CPU time per frame, µs 151 (median 99.0). **more work**: Requests/s 936 (median 505); Writes/s of the hottest key 123 (median 0); Reads/s of the hottest key 157 (median 0). **waiting for others**: Waiting for other shards or locks, ms 31.4 (median 1.9). |
| storage-140 | 1.8 | Waiting for other shards or locks | **more work**: Requests/s 815 (median 505); Writes/s of the hottest key 124 (median 0); Reads/s of the hottest key 280 (median 0). **waiting for others**: Waiting for other shards or locks, ms 41.4 (median 1.9). |
| storage-365 | 1.6 | Waiting for other shards or locks | **fault of a peer or a link**: Retransmission, or no reply, ms 4.0 (median 0). **waiting for others**: Waiting for other shards or locks, ms 25.3 (median 1.9). |
| storage-211 | 1.4 | Transit: network, relays, receive queues | **more work**: Requests/s 1036 (median 505); Writes/s of the hottest key 240 (median 0); Reads/s of the hottest key 347 (median 0). **waiting for others**: Waiting for other shards or locks, ms 36.7 (median 1.9). |
| storage-121 | 1.4 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 23.9 (median 8.3). **fault of a peer or a link**: Leaderships ended by an election or a handover 3.0 (median 0); Retransmission, or no reply, ms 15.1 (median 0). **waiting for others**: Waiting for other shards or locks, ms 4.8 (median 1.9). |
| storage-34 | 1.3 | Transit: network, relays, receive queues | **more work**: Requests/s 858 (median 505); Writes/s of the hottest key 77.3 (median 0); Reads/s of the hottest key 128 (median 0). **waiting for others**: Waiting for other shards or locks, ms 26.6 (median 1.9). |
| storage-84 | 1.3 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 55.2 (median 8.3); Threads runnable without a core, % of the cores 52.0 (median 10.6); Duration of a log sync, ms 8.4 (median 1.5). **fault of a peer or a link**: Retransmission, or no reply, ms 36.4 (median 0). |
| storage-18 | 1.2 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 48.3 (median 8.3); Threads runnable without a core, % of the cores 34.1 (median 10.6); Duration of a log sync, ms 5.2 (median 1.5). **waiting for others**: Waiting for other shards or locks, ms 8.4 (median 1.9). |
| storage-219 | 1.2 | Transit: network, relays, receive queues | **more work**: Requests/s 1027 (median 505); Writes/s of the hottest key 199 (median 0); Reads/s of the hottest key 397 (median 0). **waiting for others**: Waiting for other shards or locks, ms 43.6 (median 1.9). |
| storage-13 | 1.1 | Transit: network, relays, receive queues | **more work**: Requests/s 908 (median 505); Received frames/s 4653 (median 3094); Writes/s of the hottest key 165 (median 0); Reads/s of the hottest key 256 (median 0). **waiting for others**: Waiting for other shards or locks, ms 45.2 (median 1.9). |
| storage-312 | 1.0 | Transit: network, relays, receive queues | **more work**: Requests/s 995 (median 505); Writes/s of the hottest key 501 (median 0). **waiting for others**: Waiting for other shards or locks, ms 4.6 (median 1.9). |
| storage-41 | 1.0 | Transit: network, relays, receive queues | **more work**: Requests/s 1383 (median 505); Writes/s of the hottest key 225 (median 0); Reads/s of the hottest key 408 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 6.8 (median 0). **waiting for others**: Waiting for other shards or locks, ms 38.5 (median 1.9). |
| storage-341 | 0.94 | Transit: network, relays, receive queues | **fault of a peer or a link**: Retransmission, or no reply, ms 4.6 (median 0). **waiting for others**: Waiting for other shards or locks, ms 7.8 (median 1.9). |

219 more have differences, which the JSON lists.

#### Load processes

84 of 84 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 4.8 | 4.5 | 5.8 | 13.1 | process-11 |
| Computing: GC | 1.3 | 1.1 | 2.0 | 4.5 | process-78 |
| Sending: system time, also of disk calls | 4.9 | 4.5 | 6.2 | 8.6 | process-11 |
| Sending: interrupts | 3.5 | 3.5 | 4.0 | 5.8 | process-11 |
| Other processes, such as a tunnel | 10.3 | 10.3 | 12.4 | 19.6 | process-37 |
| Stolen by the host | 13.9 | 7.4 | 35.6 | 63.3 | process-71 |
| Idle while a thread waits for the disk | 0 | 0 | 0 | 0.02 | process-76 |
| Idle otherwise | 61.3 | 66.8 | 77.6 | 80.3 | process-17 |
| Unattributed | 0.06 | 0.01 | 0.22 | 1.7 | process-57 |
| **What a call waits for, ms** |  |  |  |  |  |
| Start delay in the load generator | 1.6 | 0.40 | 1.7 | 30.8 | process-78 |
| Admission and throttle | 0.37 | 0.01 | 1.1 | 4.0 | process-66 |
| Retransmission, or no reply | 6.6 | 5.0 | 8.1 | 45.4 | process-57 |
| Transit: network, relays, receive queues | 69.7 | 57.7 | 77.8 | 355 | process-57 |
| Queueing in the node | 9.1 | 8.9 | 10.5 | 12.4 | process-51 |
| Waiting for other shards or locks | 13.2 | 13.2 | 15.8 | 17.6 | process-75 |
| Store: replication and sync | 9.8 | 9.8 | 10.5 | 11.1 | process-43 |
| Between rounds: backoff, closure | 0.11 | 0.01 | 0.15 | 3.2 | process-57 |
| Unattributed | 0.34 | 0.14 | 0.30 | 7.0 | process-57 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 6.5 | 2.6 | 14.0 | 42.0 | process-11 |
| CPU time per call, µs | 1530 | 1416 | 1877 | 3114 | process-11 |
| Calls/s | 358 | 359 | 366 | 372 | process-16 |
| Retransmitted TCP segments, % | 0.06 | 0.01 | 0.07 | 1.2 | process-57 |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| process-57 | 39.0 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 51.5 (median 7.4); Threads runnable without a core, % of the cores 40.4 (median 2.6); CPU time per call, µs 2678 (median 1416); Start delay in the load generator, ms 23.0 (median 0.40); Transit: network, relays, receive queues, ms 355 (median 57.7). **fault of a peer or a link**: Retransmitted TCP segments, % 1.2 (median 0.01); Retransmission, or no reply, ms 45.4 (median 5.0). |
| process-78 | 17.5 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 54.3 (median 7.4); Threads runnable without a core, % of the cores 38.0 (median 2.6); CPU time per call, µs 2130 (median 1416); Start delay in the load generator, ms 30.8 (median 0.40); Transit: network, relays, receive queues, ms 225 (median 57.7). **fault of a peer or a link**: Retransmission, or no reply, ms 29.3 (median 5.0). |
| process-11 | 7.4 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 27.1 (median 7.4); Threads runnable without a core, % of the cores 42.0 (median 2.6); CPU time per call, µs 3114 (median 1416); Start delay in the load generator, ms 6.1 (median 0.40); Transit: network, relays, receive queues, ms 197 (median 57.7). **fault of a peer or a link**: Retransmission, or no reply, ms 30.0 (median 5.0). |
| process-2 | 5.9 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 29.0 (median 7.4); Threads runnable without a core, % of the cores 34.5 (median 2.6); CPU time per call, µs 2929 (median 1416); Start delay in the load generator, ms 8.9 (median 0.40); Transit: network, relays, receive queues, ms 191 (median 57.7). **fault of a peer or a link**: Retransmission, or no reply, ms 15.4 (median 5.0). |
| process-71 | 2.2 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 63.3 (median 7.4); Threads runnable without a core, % of the cores 23.6 (median 2.6); Start delay in the load generator, ms 10.0 (median 0.40); Transit: network, relays, receive queues, ms 138 (median 57.7). |
| process-12 | 1.0 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 35.6 (median 7.4); Start delay in the load generator, ms 5.6 (median 0.40). |
| process-63 | 0.97 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 33.2 (median 7.4); Start delay in the load generator, ms 6.1 (median 0.40). |
| process-15 | 0.82 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 48.3 (median 7.4). |
| process-54 | 0.82 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 22.0 (median 7.4). |
| process-7 | 0.75 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 35.6 (median 7.4). |
| process-40 | 0.72 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 22.9 (median 7.4). |
| process-75 | 0.65 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 45.9 (median 7.4). |
| process-66 | 0.60 | Admission and throttle | **waiting for others**: Admission and throttle, ms 4.0 (median 0.01). |
| process-70 | 0.52 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 33.1 (median 7.4). |
| process-8 | 0.47 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 42.3 (median 7.4). |

11 more have differences, which the JSON lists.

### Phase half: `boards` on 400 storage nodes, from 84 load processes

Offered 150000/s for 20.0 s, and done 147523/s. Failed: 1.359%, 3089 conflict, 13413 overloaded, 17 shed, 2313 skipped, 19854 unavailable, 2035 unknown.

The measured machines have 1220 cores, of which the hosts withheld 171. The processes used 274, or 1856 µs per transaction.

| CPU roofline of `boards`, for | µs per transaction | Highest rate: cores / cost | Without stolen cores | Least time for this work, s | Time / least time | Used CPU / cost |
|---|---|---|---|---|---|---|
| few nodes, whose messages and syncs are shared | 114 | 10671287 | 9175384 | 0.28 | 72.3 | 16.2 |
| 400 nodes, where almost nothing is shared | 1288 | 947005 | 814254 | 3.1 | 6.4 | 1.4 |

| Latency, ms | p50 | p99 | Floor | p50 / floor | How the floor is counted |
|---|---|---|---|---|---|
| Read | 142 | 1246 | 3.2 | 45.1 | 2 round trips of 1.578 |
| Commit | 253 | 2026 | 6.7 | 37.8 | 4 round trips, and 2 syncs of 0.194 |

Null system on the same machines: at 30,000/s commits 58/403 ms and reads 34/295; at 150,000/s 119/1,054 and 75/747, with 0.06% lost; at 300,000/s medians of 274 and 187, with 3.4% lost

| Critical path of 6.7% of the calls, mean ms | Read, typical | Read, slowest 1% | Read, failed | Commit, typical | Commit, slowest 1% | Commit, failed |
|---|---|---|---|---|---|---|
| Start delay in the load generator | 1.1 | 268 | 1553 | 0.87 | 128 | 1170 |
| Admission and throttle | 0.02 | 297 | 558 | 0.01 | 173 | 439 |
| Retransmission, or no reply | 4.1 | 191 | 1464 | 2.3 | 95.9 | 1236 |
| Transit: network, relays, receive queues | 73.3 | 1488 | 110 | 127 | 1290 | 544 |
| Queueing in the node | 15.7 | 16.6 | 0.59 | 26.8 | 36.1 | 6.3 |
| Waiting for other shards or locks | 41.9 | 91.8 | 1.7 | 80.5 | 1427 | 466 |
| Store: replication and sync | 5.8 | 7.4 | 0.49 | 14.7 | 21.0 | 3.8 |
| Between rounds: backoff, closure | 0.03 | 18.8 | 94.1 | 0.04 | 78.7 | 111 |
| Unattributed | 0.33 | 21.6 | 158 | 0.29 | 9.9 | 137 |
| **Latency** | 142 | 2401 | 3940 | 253 | 3258 | 4113 |
| Rounds | 1.0 | 1.8 | 0.57 | 2.1 | 3.4 | 1.3 |
| Sampled calls | 9917 | 992 | 1087 | 9854 | 986 | 1438 |

#### Storage nodes

400 of 400 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 15.3 | 15.6 | 18.9 | 27.2 | storage-187 |
| Computing: GC | 1.0 | 0.99 | 1.6 | 3.4 | storage-185 |
| Sending: system time, also of disk calls | 7.0 | 7.0 | 8.0 | 9.8 | storage-316 |
| Sending: interrupts | 6.1 | 6.5 | 7.3 | 8.1 | storage-235 |
| Other processes, such as a tunnel | 25.2 | 27.7 | 31.9 | 36.1 | storage-382 |
| Stolen by the host | 13.5 | 7.3 | 38.3 | 71.5 | storage-324 |
| Idle while a thread waits for the disk | 1.4 | 1.3 | 2.2 | 4.2 | storage-207 |
| Idle otherwise | 30.5 | 30.8 | 40.0 | 55.6 | storage-39 |
| Unattributed | 0.07 | 0.04 | 0.23 | 3.9 | storage-135 |
| **What a round on a critical path waits for, ms** |  |  |  |  |  |
| Retransmission, or no reply | 16.6 | 11.4 | 34.2 | 185 | storage-244 |
| Transit: network, relays, receive queues | 85.0 | 84.3 | 98.9 | 129 | storage-253 |
| Queueing in the node | 12.4 | 9.7 | 23.0 | 71.8 | storage-330 |
| Waiting for other shards or locks | 40.9 | 33.7 | 61.5 | 568 | storage-320 |
| Store: replication and sync | 6.1 | 5.4 | 9.2 | 27.6 | storage-316 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 27.0 | 25.4 | 38.6 | 101 | storage-316 |
| Event loop busy, % of the time | 59.7 | 61.9 | 74.1 | 97.5 | storage-185 |
| Wait of a task for the event loop, ms | 1.1 | 1.0 | 1.7 | 4.7 | storage-253 |
| Log sync in progress, % of the time | 64.8 | 66.0 | 72.3 | 80.8 | storage-389 |
| Duration of a log sync, ms | 3.3 | 2.6 | 5.4 | 17.5 | storage-324 |
| Shortest round trip before the load, ms | 1.8 | 1.6 | 2.8 | 8.5 | storage-95 |
| Reported queueing, ms | 13.8 | 11.5 | 24.8 | 78.8 | storage-255 |
| New calls that it throttles, % | 0.11 | 0 | 0 | 22.1 | storage-316 |
| Requests in progress | 88.1 | 67.0 | 152 | 1052 | storage-310 |
| CPU time per frame, µs | 69.9 | 37.8 | 92.1 | 1122 | storage-332 |
| Requests/s | 2509 | 2462 | 3520 | 7738 | storage-148 |
| Received frames/s | 11789 | 12909 | 16253 | 20306 | storage-130 |
| Relayed requests/s | 3647 | 4038 | 5730 | 8649 | storage-130 |
| Shards led | 5.0 | 5.0 | 7.0 | 15.0 | storage-148 |
| Writes/s of the hottest key | 59.2 | 0 | 138 | 2548 | storage-312 |
| Reads/s of the hottest key | 84.8 | 0 | 234 | 1979 | storage-219 |
| Restarts | 0 | 0 | 0 | 0 |  |
| Stalls of 500 ms or more, s in all | 0 | 0 | 0 | 0 |  |
| Unanswered polls | 0 | 0 | 0 | 0 |  |
| Slowest answer to a poll, ms | 188 | 182 | 208 | 493 | storage-324 |
| Leaderships ended by an election or a handover | 0.45 | 0 | 2.0 | 9.0 | storage-347 |
| Retransmitted TCP segments, % | 0.04 | 0.02 | 0.07 | 0.39 | storage-324 |
| Dropped frames/s | 0 | 0 | 0 | 0 |  |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| storage-310 | 5.6 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 561 (median 0); Reads/s of the hottest key 1218 (median 0). **waiting for others**: Waiting for other shards or locks, ms 252 (median 33.7). |
| storage-399 | 5.2 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 35.2 (median 7.3). **more work**: Writes/s of the hottest key 186 (median 0); Reads/s of the hottest key 336 (median 0). **fault of a peer or a link**: Leaderships ended by an election or a handover 3.0 (median 0). **waiting for others**: Waiting for other shards or locks, ms 339 (median 33.7). |
| storage-320 | 4.5 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 87.5 (median 0); Reads/s of the hottest key 248 (median 0). **waiting for others**: Waiting for other shards or locks, ms 568 (median 33.7). |
| storage-370 | 4.1 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 71.8 (median 0); Reads/s of the hottest key 342 (median 0). **waiting for others**: Waiting for other shards or locks, ms 327 (median 33.7). |
| storage-191 | 2.0 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 20.3 (median 7.3). **more work**: Writes/s of the hottest key 355 (median 0); Reads/s of the hottest key 598 (median 0). **waiting for others**: Waiting for other shards or locks, ms 161 (median 33.7). |
| storage-365 | 1.8 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 144 (median 0); Reads/s of the hottest key 322 (median 0). **fault of a peer or a link**: Leaderships ended by an election or a handover 4.0 (median 0). **waiting for others**: Waiting for other shards or locks, ms 209 (median 33.7). |
| storage-329 | 0.76 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 61.8 (median 0); Reads/s of the hottest key 76.0 (median 0). **waiting for others**: Waiting for other shards or locks, ms 101 (median 33.7). |
| storage-148 | 0.73 | Retransmission, or no reply | **more work**: Requests/s 7738 (median 2462); Shards led 15.0 (median 5.0); Writes/s of the hottest key 229 (median 0); Reads/s of the hottest key 352 (median 0). |
| storage-17 | 0.68 | Retransmission, or no reply | **more work**: Requests/s 3902 (median 2462); Shards led 8.0 (median 5.0); Writes/s of the hottest key 57.0 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 39.5 (median 11.4). |
| storage-40 | 0.68 | Retransmission, or no reply | **more work**: Requests/s 5521 (median 2462); Shards led 11.0 (median 5.0). |
| storage-211 | 0.64 | Transit: network, relays, receive queues | **more work**: Writes/s of the hottest key 1196 (median 0); Reads/s of the hottest key 1946 (median 0). **waiting for others**: Store: replication and sync, ms 16.5 (median 5.4). |
| storage-34 | 0.63 | Retransmission, or no reply | **more work**: Writes/s of the hottest key 386 (median 0); Reads/s of the hottest key 688 (median 0). **waiting for others**: Waiting for other shards or locks, ms 82.8 (median 33.7). |
| storage-13 | 0.57 | Retransmission, or no reply | **more work**: Writes/s of the hottest key 936 (median 0); Reads/s of the hottest key 1430 (median 0). **waiting for others**: Waiting for other shards or locks, ms 105 (median 33.7). |
| storage-41 | 0.57 | Retransmission, or no reply | **more work**: Requests/s 4872 (median 2462); Writes/s of the hottest key 1196 (median 0); Reads/s of the hottest key 1948 (median 0). **waiting for others**: Store: replication and sync, ms 17.4 (median 5.4). |
| storage-312 | 0.51 | Retransmission, or no reply | **more work**: Requests/s 4591 (median 2462); Writes/s of the hottest key 2548 (median 0). **waiting for others**: Waiting for other shards or locks, ms 132 (median 33.7). |

225 more have differences, which the JSON lists.

#### Load processes

84 of 84 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 13.5 | 12.7 | 16.6 | 28.6 | process-57 |
| Computing: GC | 0.59 | 0.50 | 0.82 | 2.7 | process-57 |
| Sending: system time, also of disk calls | 6.7 | 6.5 | 7.8 | 9.8 | process-11 |
| Sending: interrupts | 4.5 | 4.5 | 5.0 | 7.7 | process-11 |
| Other processes, such as a tunnel | 17.3 | 17.3 | 22.0 | 30.0 | process-37 |
| Stolen by the host | 15.0 | 11.6 | 33.9 | 66.5 | process-71 |
| Idle while a thread waits for the disk | 0 | 0 | 0 | 0 |  |
| Idle otherwise | 42.1 | 44.9 | 55.5 | 63.0 | process-17 |
| Unattributed | 0.21 | 0.15 | 0.35 | 2.5 | process-57 |
| **What a call waits for, ms** |  |  |  |  |  |
| Start delay in the load generator | 22.3 | 0.63 | 4.1 | 1550 | process-57 |
| Admission and throttle | 10.2 | 1.5 | 2.3 | 522 | process-57 |
| Retransmission, or no reply | 22.6 | 3.2 | 5.7 | 1470 | process-57 |
| Transit: network, relays, receive queues | 143 | 106 | 157 | 842 | process-57 |
| Queueing in the node | 22.4 | 22.7 | 23.4 | 23.9 | process-26 |
| Waiting for other shards or locks | 80.5 | 82.2 | 88.4 | 100 | process-56 |
| Store: replication and sync | 10.8 | 10.9 | 11.2 | 11.7 | process-64 |
| Between rounds: backoff, closure | 2.0 | 0.58 | 1.2 | 102 | process-57 |
| Unattributed | 2.7 | 0.18 | 1.4 | 163 | process-57 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 23.6 | 21.8 | 39.6 | 54.3 | process-2 |
| CPU time per call, µs | 585 | 550 | 678 | 1084 | process-57 |
| Calls/s | 1783 | 1783 | 1795 | 1820 | process-71 |
| Retransmitted TCP segments, % | 0.13 | 0.01 | 0.19 | 2.7 | process-57 |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| process-57 | 69.8 | Start delay in the load generator | **slower machine**: Stolen by the host, % 46.5 (median 11.6); Threads runnable without a core, % of the cores 48.7 (median 21.8); CPU time per call, µs 1084 (median 550); Start delay in the load generator, ms 1550 (median 0.63); Transit: network, relays, receive queues, ms 842 (median 106). **fault of a peer or a link**: Retransmitted TCP segments, % 2.7 (median 0.01); Retransmission, or no reply, ms 1470 (median 3.2). **waiting for others**: Admission and throttle, ms 522 (median 1.5). |
| process-71 | 9.5 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 66.5 (median 11.6); Threads runnable without a core, % of the cores 45.0 (median 21.8); Start delay in the load generator, ms 44.8 (median 0.63); Transit: network, relays, receive queues, ms 744 (median 106). **fault of a peer or a link**: Retransmitted TCP segments, % 1.1 (median 0.01); Retransmission, or no reply, ms 55.5 (median 3.2). **waiting for others**: Admission and throttle, ms 199 (median 1.5). |
| process-2 | 4.7 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 33.9 (median 11.6); Threads runnable without a core, % of the cores 54.3 (median 21.8); CPU time per call, µs 932 (median 550); Start delay in the load generator, ms 84.4 (median 0.63); Transit: network, relays, receive queues, ms 749 (median 106). **fault of a peer or a link**: Retransmitted TCP segments, % 1.6 (median 0.01); Retransmission, or no reply, ms 52.0 (median 3.2). **waiting for others**: Admission and throttle, ms 4.6 (median 1.5). |
| process-78 | 0.63 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 49.2 (median 11.6); Threads runnable without a core, % of the cores 47.9 (median 21.8); Start delay in the load generator, ms 53.8 (median 0.63); Transit: network, relays, receive queues, ms 336 (median 106). **fault of a peer or a link**: Retransmitted TCP segments, % 1.1 (median 0.01); Retransmission, or no reply, ms 20.0 (median 3.2). **waiting for others**: Admission and throttle, ms 3.5 (median 1.5). |
| process-11 | 0.48 | Waiting for other shards or locks | **slower machine**: Threads runnable without a core, % of the cores 50.9 (median 21.8); CPU time per call, µs 1017 (median 550); Start delay in the load generator, ms 45.5 (median 0.63); Transit: network, relays, receive queues, ms 391 (median 106). **fault of a peer or a link**: Retransmitted TCP segments, % 1.2 (median 0.01); Retransmission, or no reply, ms 18.7 (median 3.2). |
| process-7 | 0.35 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 50.9 (median 11.6); Start delay in the load generator, ms 11.2 (median 0.63); Transit: network, relays, receive queues, ms 277 (median 106). **fault of a peer or a link**: Retransmission, or no reply, ms 13.1 (median 3.2). **waiting for others**: Admission and throttle, ms 10.9 (median 1.5). |
| process-77 | 0.26 | Waiting for other shards or locks | **slower machine**: Start delay in the load generator, ms 3.8 (median 0.63). |
| process-27 | 0.25 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 26.6 (median 11.6). |
| process-8 | 0.22 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 39.4 (median 11.6). |
| process-33 | 0.20 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 36.3 (median 11.6); Start delay in the load generator, ms 4.1 (median 0.63). |
| process-43 | 0.19 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 33.8 (median 11.6). |
| process-37 | 0.19 | Waiting for other shards or locks | **slower machine**: Threads runnable without a core, % of the cores 47.2 (median 21.8); CPU time per call, µs 983 (median 550); Start delay in the load generator, ms 5.5 (median 0.63). |
| process-53 | 0.17 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 24.2 (median 11.6). |
| process-54 | 0.16 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 33.9 (median 11.6). |
| process-5 | 0.14 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 24.3 (median 11.6). |

5 more have differences, which the JSON lists.

### Phase main: `boards` on 400 storage nodes, from 84 load processes

Offered 300000/s for 30.0 s, and done 166438/s. Failed: 43.073%, 331303 conflict, 2595203 overloaded, 48856 shed, 20157 skipped, 809913 unavailable, 67013 unknown.

The measured machines have 1220 cores, of which the hosts withheld 166. The processes used 415, or 2494 µs per transaction.

| CPU roofline of `boards`, for | µs per transaction | Highest rate: cores / cost | Without stolen cores | Least time for this work, s | Time / least time | Used CPU / cost |
|---|---|---|---|---|---|---|
| few nodes, whose messages and syncs are shared | 115 | 10612521 | 9164581 | 0.47 | 63.8 | 21.7 |
| 400 nodes, where almost nothing is shared | 1295 | 942418 | 813838 | 5.3 | 5.7 | 1.9 |

| Latency, ms | p50 | p99 | Floor | p50 / floor | How the floor is counted |
|---|---|---|---|---|---|
| Read | 900 | 4747 | 3.2 | 285 | 2 round trips of 1.578 |
| Commit | 1162 | 4841 | 6.7 | 174 | 4 round trips, and 2 syncs of 0.184 |

Null system on the same machines: at 30,000/s commits 58/403 ms and reads 34/295; at 150,000/s 119/1,054 and 75/747, with 0.06% lost; at 300,000/s medians of 274 and 187, with 3.4% lost

| Critical path of 2.2% of the calls, mean ms | Read, typical | Read, slowest 1% | Read, failed | Commit, typical | Commit, slowest 1% | Commit, failed |
|---|---|---|---|---|---|---|
| Start delay in the load generator | 8.5 | 40.8 | 27.2 | 6.7 | 21.4 | 29.2 |
| Admission and throttle | 141 | 552 | 352 | 139 | 519 | 366 |
| Retransmission, or no reply | 7.3 | 58.1 | 150 | 10.0 | 57.3 | 109 |
| Transit: network, relays, receive queues | 351 | 1193 | 260 | 477 | 1241 | 275 |
| Queueing in the node | 107 | 246 | 55.0 | 163 | 405 | 83.3 |
| Waiting for other shards or locks | 261 | 2697 | 1142 | 307 | 1459 | 411 |
| Store: replication and sync | 28.6 | 67.9 | 15.0 | 56.0 | 211 | 46.1 |
| Between rounds: backoff, closure | 0.67 | 16.5 | 8.2 | 4.5 | 1003 | 250 |
| Unattributed | 2.8 | 8.6 | 2.9 | 2.5 | 3.8 | 48.7 |
| **Latency** | 908 | 4880 | 2012 | 1166 | 4920 | 1617 |
| Rounds | 1.5 | 4.2 | 1.2 | 2.4 | 5.1 | 1.2 |
| Sampled calls | 5653 | 566 | 43311 | 5754 | 576 | 41280 |

#### Storage nodes

400 of 400 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 19.1 | 19.3 | 23.2 | 30.4 | storage-108 |
| Computing: GC | 3.6 | 3.6 | 4.6 | 6.5 | storage-81 |
| Sending: system time, also of disk calls | 9.3 | 9.3 | 10.3 | 11.3 | storage-373 |
| Sending: interrupts | 6.4 | 6.5 | 7.3 | 9.1 | storage-72 |
| Other processes, such as a tunnel | 27.5 | 29.5 | 33.2 | 36.4 | storage-188 |
| Stolen by the host | 15.3 | 11.5 | 35.2 | 64.9 | storage-116 |
| Idle while a thread waits for the disk | 0.58 | 0.54 | 0.88 | 1.6 | storage-30 |
| Idle otherwise | 18.2 | 18.2 | 25.4 | 42.3 | storage-345 |
| Unattributed | 0.14 | 0.07 | 0.77 | 1.8 | storage-235 |
| **What a round on a critical path waits for, ms** |  |  |  |  |  |
| Retransmission, or no reply | 38.4 | 29.3 | 59.6 | 586 | storage-95 |
| Transit: network, relays, receive queues | 218 | 215 | 266 | 316 | storage-135 |
| Queueing in the node | 64.1 | 58.7 | 106 | 172 | storage-261 |
| Waiting for other shards or locks | 296 | 274 | 462 | 1034 | storage-312 |
| Store: replication and sync | 24.9 | 18.5 | 45.7 | 409 | storage-95 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 65.2 | 61.7 | 98.6 | 139 | storage-316 |
| Event loop busy, % of the time | 92.8 | 95.3 | 108 | 126 | storage-250 |
| Wait of a task for the event loop, ms | 6.4 | 5.9 | 9.7 | 19.7 | storage-189 |
| Log sync in progress, % of the time | 61.4 | 62.2 | 67.4 | 72.7 | storage-87 |
| Duration of a log sync, ms | 7.2 | 6.2 | 11.4 | 24.7 | storage-261 |
| Shortest round trip before the load, ms | 1.8 | 1.6 | 2.8 | 8.5 | storage-95 |
| Reported queueing, ms | 72.1 | 60.8 | 139 | 288 | storage-323 |
| New calls that it throttles, % | 14.3 | 5.9 | 41.0 | 82.3 | storage-41 |
| Requests in progress | 1568 | 1404 | 2677 | 5418 | storage-41 |
| CPU time per frame, µs | 23.5 | 19.2 | 36.4 | 201 | storage-332 |
| Requests/s | 7192 | 7128 | 10352 | 15328 | storage-143 |
| Received frames/s | 33325 | 33962 | 47285 | 63176 | storage-145 |
| Relayed requests/s | 10511 | 10224 | 17782 | 28837 | storage-145 |
| Shards led | 5.0 | 5.0 | 7.0 | 14.8 | storage-317 |
| Writes/s of the hottest key | 155 | 77.4 | 354 | 3384 | storage-312 |
| Reads/s of the hottest key | 422 | 235 | 901 | 4787 | storage-211 |
| Restarts | 0 | 0 | 0 | 0 |  |
| Stalls of 500 ms or more, s in all | 0.03 | 0 | 0 | 1.5 | storage-316 |
| Unanswered polls | 0 | 0 | 0 | 0 |  |
| Slowest answer to a poll, ms | 337 | 292 | 487 | 1063 | storage-304 |
| Leaderships ended by an election or a handover | 1.4 | 1.0 | 4.0 | 9.0 | storage-192 |
| Retransmitted TCP segments, % | 0.06 | 0.04 | 0.12 | 0.52 | storage-324 |
| Dropped frames/s | 0 | 0 | 0 | 0 |  |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| storage-312 | 1.6 | Waiting for other shards or locks | **more work**: Requests/s 11479 (median 7128); Writes/s of the hottest key 3384 (median 77.4). **saturation**: New calls that it throttles, % 59.7 (median 5.9). **waiting for others**: Waiting for other shards or locks, ms 1034 (median 274). |
| storage-143 | 0.88 | Waiting for other shards or locks | **more work**: Requests/s 15328 (median 7128); Shards led 8.6 (median 5.0); Writes/s of the hottest key 334 (median 77.4); Reads/s of the hottest key 769 (median 235). |
| storage-224 | 0.87 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 552 (median 77.4); Reads/s of the hottest key 1743 (median 235). **waiting for others**: Waiting for other shards or locks, ms 634 (median 274). |
| storage-187 | 0.85 | Waiting for other shards or locks | **slower machine**: Threads runnable without a core, % of the cores 136 (median 61.7). **more work**: Writes/s of the hottest key 534 (median 77.4); Reads/s of the hottest key 1009 (median 235). **saturation**: Reported queueing, ms 217 (median 60.8); New calls that it throttles, % 77.8 (median 5.9). **fault of a peer or a link**: Retransmission, or no reply, ms 196 (median 29.3). **waiting for others**: Store: replication and sync, ms 177 (median 18.5). |
| storage-34 | 0.82 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 736 (median 77.4); Reads/s of the hottest key 2001 (median 235). **saturation**: New calls that it throttles, % 45.2 (median 5.9). **fault of a peer or a link**: Leaderships ended by an election or a handover 4.0 (median 1.0). **waiting for others**: Waiting for other shards or locks, ms 621 (median 274). |
| storage-204 | 0.80 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 449 (median 77.4); Reads/s of the hottest key 1200 (median 235). |
| storage-250 | 0.79 | Waiting for other shards or locks | **slower machine**: Threads runnable without a core, % of the cores 128 (median 61.7). **more work**: Writes/s of the hottest key 598 (median 77.4); Reads/s of the hottest key 1163 (median 235). **saturation**: Reported queueing, ms 149 (median 60.8); New calls that it throttles, % 37.8 (median 5.9). |
| storage-41 | 0.77 | Waiting for other shards or locks | **more work**: Requests/s 11966 (median 7128); Writes/s of the hottest key 1414 (median 77.4); Reads/s of the hottest key 4203 (median 235). **saturation**: New calls that it throttles, % 82.3 (median 5.9). **waiting for others**: Store: replication and sync, ms 62.4 (median 18.5). |
| storage-219 | 0.74 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 1631 (median 77.4); Reads/s of the hottest key 4263 (median 235). **saturation**: New calls that it throttles, % 62.1 (median 5.9). **waiting for others**: Store: replication and sync, ms 42.0 (median 18.5). |
| storage-397 | 0.73 | Waiting for other shards or locks | **more work**: Requests/s 11489 (median 7128); Writes/s of the hottest key 919 (median 77.4); Reads/s of the hottest key 2750 (median 235). **saturation**: New calls that it throttles, % 28.6 (median 5.9). **waiting for others**: Waiting for other shards or locks, ms 590 (median 274). |
| storage-68 | 0.68 | Waiting for other shards or locks | **more work**: Requests/s 10742 (median 7128); Writes/s of the hottest key 301 (median 77.4). |
| storage-38 | 0.68 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 529 (median 77.4); Reads/s of the hottest key 1405 (median 235). |
| storage-310 | 0.68 | Waiting for other shards or locks | **more work**: Requests/s 11373 (median 7128); Writes/s of the hottest key 1237 (median 77.4); Reads/s of the hottest key 4077 (median 235). **saturation**: New calls that it throttles, % 15.9 (median 5.9). **waiting for others**: Waiting for other shards or locks, ms 572 (median 274). |
| storage-108 | 0.67 | Waiting for other shards or locks | **more work**: Requests/s 11246 (median 7128); Writes/s of the hottest key 671 (median 77.4); Reads/s of the hottest key 1217 (median 235). **waiting for others**: Store: replication and sync, ms 41.8 (median 18.5). |
| storage-211 | 0.66 | Waiting for other shards or locks | **more work**: Requests/s 10870 (median 7128); Writes/s of the hottest key 1943 (median 77.4); Reads/s of the hottest key 4787 (median 235). **saturation**: New calls that it throttles, % 79.4 (median 5.9). **waiting for others**: Store: replication and sync, ms 37.8 (median 18.5). |

267 more have differences, which the JSON lists.

#### Load processes

84 of 84 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 28.9 | 28.3 | 33.8 | 38.9 | process-62 |
| Computing: GC | 1.1 | 0.89 | 1.7 | 3.2 | process-78 |
| Sending: system time, also of disk calls | 8.1 | 8.0 | 9.1 | 10.1 | process-15 |
| Sending: interrupts | 4.9 | 4.8 | 5.5 | 7.2 | process-11 |
| Other processes, such as a tunnel | 17.9 | 18.4 | 21.9 | 26.1 | process-11 |
| Stolen by the host | 10.5 | 5.1 | 26.0 | 63.5 | process-71 |
| Idle while a thread waits for the disk | 0 | 0 | 0 | 0.01 | process-24 |
| Idle otherwise | 28.5 | 31.5 | 40.2 | 50.1 | process-19 |
| Unattributed | 0.24 | 0.16 | 0.32 | 2.3 | process-37 |
| **What a call waits for, ms** |  |  |  |  |  |
| Start delay in the load generator | 18.2 | 2.4 | 26.3 | 424 | process-57 |
| Admission and throttle | 288 | 277 | 329 | 753 | process-57 |
| Retransmission, or no reply | 64.0 | 56.2 | 71.6 | 355 | process-57 |
| Transit: network, relays, receive queues | 394 | 378 | 434 | 736 | process-57 |
| Queueing in the node | 115 | 119 | 125 | 129 | process-76 |
| Waiting for other shards or locks | 579 | 606 | 641 | 677 | process-14 |
| Store: replication and sync | 42.3 | 43.5 | 48.1 | 50.9 | process-3 |
| Between rounds: backoff, closure | 95.4 | 96.5 | 108 | 116 | process-21 |
| Unattributed | 12.3 | 11.0 | 19.2 | 47.7 | process-57 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 39.5 | 40.8 | 45.7 | 53.3 | process-57 |
| CPU time per call, µs | 538 | 527 | 623 | 705 | process-62 |
| Calls/s | 3534 | 3544 | 3568 | 3644 | process-37 |
| Retransmitted TCP segments, % | 0.15 | 0.02 | 0.48 | 1.9 | process-11 |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| process-57 | 2.8 | Admission and throttle | **slower machine**: Stolen by the host, % 44.9 (median 5.1); Start delay in the load generator, ms 424 (median 2.4). **fault of a peer or a link**: Retransmitted TCP segments, % 1.8 (median 0.02); Retransmission, or no reply, ms 355 (median 56.2). **waiting for others**: Admission and throttle, ms 753 (median 277). |
| process-11 | 1.6 | Admission and throttle | **slower machine**: Start delay in the load generator, ms 139 (median 2.4). **fault of a peer or a link**: Retransmitted TCP segments, % 1.9 (median 0.02). |
| process-2 | 1.5 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 23.9 (median 5.1); Start delay in the load generator, ms 156 (median 2.4). **fault of a peer or a link**: Retransmitted TCP segments, % 1.4 (median 0.02). |
| process-78 | 1.4 | Admission and throttle | **slower machine**: Stolen by the host, % 40.7 (median 5.1); Start delay in the load generator, ms 216 (median 2.4). **fault of a peer or a link**: Retransmitted TCP segments, % 1.3 (median 0.02). |
| process-71 | 1.4 | Admission and throttle | **slower machine**: Stolen by the host, % 63.5 (median 5.1); Start delay in the load generator, ms 72.4 (median 2.4). |
| process-40 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 19.2 (median 5.1); Start delay in the load generator, ms 8.8 (median 2.4). |
| process-58 | 1.3 | Waiting for other shards or locks | **slower machine**: Start delay in the load generator, ms 26.5 (median 2.4). |
| process-15 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 45.4 (median 5.1); Start delay in the load generator, ms 19.2 (median 2.4). |
| process-81 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 17.6 (median 5.1). |
| process-53 | 1.2 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 17.7 (median 5.1); Start delay in the load generator, ms 15.4 (median 2.4). |
| process-61 | 1.2 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 18.5 (median 5.1); Start delay in the load generator, ms 5.0 (median 2.4). |
| process-74 | 1.2 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 19.5 (median 5.1); Start delay in the load generator, ms 15.0 (median 2.4). |
| process-13 | 1.2 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 21.5 (median 5.1); Start delay in the load generator, ms 5.1 (median 2.4). |
| process-37 | 1.2 | Admission and throttle | **slower machine**: Start delay in the load generator, ms 77.0 (median 2.4). |
| process-54 | 1.2 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 21.6 (median 5.1); Start delay in the load generator, ms 5.8 (median 2.4). |

15 more have differences, which the JSON lists.

### Phase after: `boards` on 400 storage nodes, from 84 load processes

Offered 150000/s for 15.0 s, and done 138591/s. Failed: 5.860%, 9870 conflict, 37997 overloaded, 3360 skipped, 75934 unavailable, 4516 unknown.

The measured machines have 1220 cores, of which the hosts withheld 176. The processes used 345, or 2491 µs per transaction.

| CPU roofline of `boards`, for | µs per transaction | Highest rate: cores / cost | Without stolen cores | Least time for this work, s | Time / least time | Used CPU / cost |
|---|---|---|---|---|---|---|
| few nodes, whose messages and syncs are shared | 115 | 10584702 | 9054423 | 0.20 | 76.4 | 21.6 |
| 400 nodes, where almost nothing is shared | 1298 | 940245 | 804309 | 2.2 | 6.8 | 1.9 |

| Latency, ms | p50 | p99 | Floor | p50 / floor | How the floor is counted |
|---|---|---|---|---|---|
| Read | 591 | 4522 | 3.2 | 187 | 2 round trips of 1.578 |
| Commit | 726 | 4436 | 6.7 | 109 | 4 round trips, and 2 syncs of 0.180 |

Null system on the same machines: at 30,000/s commits 58/403 ms and reads 34/295; at 150,000/s 119/1,054 and 75/747, with 0.06% lost; at 300,000/s medians of 274 and 187, with 3.4% lost

| Critical path of 8.9% of the calls, mean ms | Read, typical | Read, slowest 1% | Read, failed | Commit, typical | Commit, slowest 1% | Commit, failed |
|---|---|---|---|---|---|---|
| Start delay in the load generator | 4.9 | 39.3 | 26.8 | 2.9 | 55.3 | 49.3 |
| Admission and throttle | 36.6 | 274 | 308 | 29.6 | 394 | 396 |
| Retransmission, or no reply | 5.7 | 76.4 | 279 | 5.4 | 45.3 | 236 |
| Transit: network, relays, receive queues | 243 | 1218 | 696 | 311 | 1071 | 643 |
| Queueing in the node | 56.3 | 160 | 97.9 | 94.1 | 199 | 79.6 |
| Waiting for other shards or locks | 234 | 2924 | 2457 | 255 | 1958 | 1231 |
| Store: replication and sync | 11.5 | 45.8 | 23.7 | 25.1 | 72.7 | 23.5 |
| Between rounds: backoff, closure | 0.21 | 15.3 | 6.8 | 0.25 | 902 | 582 |
| Unattributed | 1.4 | 3.6 | 5.1 | 1.0 | 4.4 | 118 |
| **Latency** | 594 | 4756 | 3900 | 725 | 4701 | 3358 |
| Rounds | 1.6 | 5.4 | 3.7 | 2.2 | 4.8 | 2.6 |
| Sampled calls | 9261 | 926 | 6762 | 9496 | 950 | 4675 |

#### Storage nodes

400 of 400 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 17.5 | 17.7 | 22.1 | 30.4 | storage-41 |
| Computing: GC | 3.2 | 3.1 | 4.9 | 7.2 | storage-45 |
| Sending: system time, also of disk calls | 7.4 | 7.4 | 8.3 | 10.8 | storage-267 |
| Sending: interrupts | 6.6 | 6.7 | 7.8 | 9.3 | storage-240 |
| Other processes, such as a tunnel | 27.5 | 29.4 | 34.8 | 38.3 | storage-393 |
| Stolen by the host | 15.5 | 10.7 | 37.3 | 69.6 | storage-26 |
| Idle while a thread waits for the disk | 0.82 | 0.77 | 1.3 | 2.1 | storage-343 |
| Idle otherwise | 21.5 | 20.9 | 31.2 | 46.5 | storage-348 |
| Unattributed | 0.11 | 0.05 | 0.70 | 2.2 | storage-57 |
| **What a round on a critical path waits for, ms** |  |  |  |  |  |
| Retransmission, or no reply | 13.2 | 7.4 | 21.3 | 175 | storage-26 |
| Transit: network, relays, receive queues | 164 | 160 | 204 | 266 | storage-253 |
| Queueing in the node | 32.9 | 28.8 | 58.4 | 129 | storage-180 |
| Waiting for other shards or locks | 194 | 162 | 368 | 949 | storage-312 |
| Store: replication and sync | 8.2 | 5.7 | 13.1 | 63.6 | storage-26 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 50.1 | 46.5 | 74.1 | 134 | storage-316 |
| Event loop busy, % of the time | 79.6 | 82.4 | 98.3 | 116 | storage-241 |
| Wait of a task for the event loop, ms | 3.6 | 3.1 | 6.5 | 16.4 | storage-253 |
| Log sync in progress, % of the time | 63.2 | 63.9 | 70.2 | 75.4 | storage-38 |
| Duration of a log sync, ms | 5.5 | 4.4 | 9.2 | 25.3 | storage-26 |
| Shortest round trip before the load, ms | 1.8 | 1.6 | 2.8 | 8.5 | storage-95 |
| Reported queueing, ms | 35.5 | 27.2 | 67.8 | 193 | storage-180 |
| New calls that it throttles, % | 2.3 | 0 | 1.4 | 55.5 | storage-254 |
| Requests in progress | 527 | 421 | 990 | 4375 | storage-187 |
| CPU time per frame, µs | 35.3 | 27.0 | 56.5 | 298 | storage-261 |
| Requests/s | 4929 | 4769 | 7674 | 14657 | storage-41 |
| Received frames/s | 21747 | 22011 | 33728 | 47607 | storage-50 |
| Relayed requests/s | 6736 | 5874 | 12915 | 20134 | storage-240 |
| Shards led | 5.0 | 5.0 | 8.0 | 15.0 | storage-317 |
| Writes/s of the hottest key | 88.0 | 17.3 | 214 | 2971 | storage-312 |
| Reads/s of the hottest key | 334 | 156 | 757 | 5605 | storage-211 |
| Restarts | 0 | 0 | 0 | 0 |  |
| Stalls of 500 ms or more, s in all | 0.01 | 0 | 0 | 1.1 | storage-316 |
| Unanswered polls | 0 | 0 | 0 | 0 |  |
| Slowest answer to a poll, ms | 303 | 291 | 361 | 897 | storage-144 |
| Leaderships ended by an election or a handover | 0.40 | 0 | 1.0 | 5.0 | storage-204 |
| Retransmitted TCP segments, % | 0.06 | 0.04 | 0.12 | 0.61 | storage-324 |
| Dropped frames/s | 0 | 0 | 0 | 0 |  |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| storage-211 | 3.5 | Waiting for other shards or locks | **more work**: Requests/s 11914 (median 4769); Writes/s of the hottest key 1350 (median 17.3); Reads/s of the hottest key 5605 (median 156). **saturation**: New calls that it throttles, % 23.0 (median 0). **waiting for others**: Waiting for other shards or locks, ms 501 (median 162); Store: replication and sync, ms 22.4 (median 5.7). |
| storage-41 | 3.3 | Waiting for other shards or locks | **more work**: Requests/s 14657 (median 4769); Shards led 10.0 (median 5.0); Writes/s of the hottest key 1269 (median 17.3); Reads/s of the hottest key 3917 (median 156). **saturation**: New calls that it throttles, % 7.8 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 23.1 (median 7.4). **waiting for others**: Waiting for other shards or locks, ms 363 (median 162); Store: replication and sync, ms 47.5 (median 5.7). |
| storage-187 | 2.7 | Waiting for other shards or locks | **slower machine**: Threads runnable without a core, % of the cores 106 (median 46.5). **more work**: Writes/s of the hottest key 1059 (median 17.3); Reads/s of the hottest key 1946 (median 156). **saturation**: Reported queueing, ms 99.3 (median 27.2); New calls that it throttles, % 43.1 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 48.4 (median 7.4). **waiting for others**: Waiting for other shards or locks, ms 440 (median 162); Store: replication and sync, ms 57.6 (median 5.7). |
| storage-13 | 2.2 | Waiting for other shards or locks | **more work**: Requests/s 9738 (median 4769); Writes/s of the hottest key 1216 (median 17.3); Reads/s of the hottest key 4154 (median 156). **waiting for others**: Waiting for other shards or locks, ms 547 (median 162). |
| storage-34 | 2.0 | Waiting for other shards or locks | **more work**: Requests/s 8995 (median 4769); Writes/s of the hottest key 745 (median 17.3); Reads/s of the hottest key 2307 (median 156). **saturation**: New calls that it throttles, % 26.0 (median 0). **waiting for others**: Waiting for other shards or locks, ms 476 (median 162); Store: replication and sync, ms 13.1 (median 5.7). |
| storage-397 | 1.8 | Waiting for other shards or locks | **more work**: Requests/s 9515 (median 4769); Received frames/s 35480 (median 22011); Writes/s of the hottest key 592 (median 17.3); Reads/s of the hottest key 2605 (median 156). **waiting for others**: Waiting for other shards or locks, ms 503 (median 162). |
| storage-140 | 1.4 | Waiting for other shards or locks | **more work**: Requests/s 9725 (median 4769); Writes/s of the hottest key 850 (median 17.3); Reads/s of the hottest key 3113 (median 156). **fault of a peer or a link**: Leaderships ended by an election or a handover 3.0 (median 0). **waiting for others**: Waiting for other shards or locks, ms 457 (median 162). |
| storage-312 | 1.4 | Waiting for other shards or locks | **more work**: Requests/s 9911 (median 4769); Writes/s of the hottest key 2971 (median 17.3). **saturation**: New calls that it throttles, % 37.5 (median 0). **waiting for others**: Waiting for other shards or locks, ms 949 (median 162). |
| storage-372 | 1.3 | Waiting for other shards or locks | **more work**: Requests/s 7874 (median 4769); Writes/s of the hottest key 819 (median 17.3); Reads/s of the hottest key 2223 (median 156). **waiting for others**: Waiting for other shards or locks, ms 421 (median 162). |
| storage-224 | 1.2 | Waiting for other shards or locks | **more work**: Requests/s 7411 (median 4769); Writes/s of the hottest key 434 (median 17.3); Reads/s of the hottest key 1202 (median 156). **waiting for others**: Waiting for other shards or locks, ms 450 (median 162). |
| storage-365 | 1.1 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 107 (median 17.3); Reads/s of the hottest key 786 (median 156). **waiting for others**: Waiting for other shards or locks, ms 524 (median 162). |
| storage-399 | 1.1 | Waiting for other shards or locks | **more work**: Requests/s 7532 (median 4769); Writes/s of the hottest key 291 (median 17.3); Reads/s of the hottest key 792 (median 156). **fault of a peer or a link**: Leaderships ended by an election or a handover 3.0 (median 0). **waiting for others**: Waiting for other shards or locks, ms 479 (median 162). |
| storage-188 | 1.1 | Waiting for other shards or locks | **more work**: Requests/s 8390 (median 4769); Received frames/s 33998 (median 22011); Writes/s of the hottest key 300 (median 17.3); Reads/s of the hottest key 973 (median 156). **saturation**: New calls that it throttles, % 7.6 (median 0). **fault of a peer or a link**: Leaderships ended by an election or a handover 4.0 (median 0); Retransmission, or no reply, ms 30.6 (median 7.4). **waiting for others**: Store: replication and sync, ms 21.5 (median 5.7). |
| storage-388 | 1.1 | Waiting for other shards or locks | **more work**: Requests/s 8456 (median 4769); Writes/s of the hottest key 181 (median 17.3); Reads/s of the hottest key 762 (median 156). **waiting for others**: Waiting for other shards or locks, ms 397 (median 162). |
| storage-219 | 1.1 | Waiting for other shards or locks | **more work**: Requests/s 9429 (median 4769); Writes/s of the hottest key 1358 (median 17.3); Reads/s of the hottest key 5295 (median 156). **saturation**: New calls that it throttles, % 23.8 (median 0). **waiting for others**: Waiting for other shards or locks, ms 367 (median 162); Store: replication and sync, ms 33.1 (median 5.7). |

260 more have differences, which the JSON lists.

#### Load processes

84 of 84 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 21.1 | 20.4 | 24.9 | 34.1 | process-37 |
| Computing: GC | 0.54 | 0.52 | 0.82 | 2.5 | process-37 |
| Sending: system time, also of disk calls | 7.2 | 7.1 | 8.0 | 8.7 | process-62 |
| Sending: interrupts | 4.8 | 4.7 | 5.7 | 7.6 | process-37 |
| Other processes, such as a tunnel | 18.3 | 18.2 | 22.9 | 31.7 | process-11 |
| Stolen by the host | 12.5 | 7.5 | 29.0 | 61.0 | process-71 |
| Idle while a thread waits for the disk | 0 | 0 | 0 | 0 |  |
| Idle otherwise | 35.4 | 38.9 | 46.1 | 53.6 | process-19 |
| Unattributed | 0.20 | 0.17 | 0.34 | 1.4 | process-57 |
| **What a call waits for, ms** |  |  |  |  |  |
| Start delay in the load generator | 9.9 | 0.79 | 7.7 | 291 | process-57 |
| Admission and throttle | 99.5 | 89.5 | 104 | 282 | process-71 |
| Retransmission, or no reply | 24.0 | 14.7 | 20.6 | 408 | process-57 |
| Transit: network, relays, receive queues | 364 | 298 | 397 | 1714 | process-57 |
| Queueing in the node | 77.3 | 78.2 | 80.3 | 82.7 | process-28 |
| Waiting for other shards or locks | 508 | 516 | 538 | 562 | process-75 |
| Store: replication and sync | 20.5 | 20.5 | 22.7 | 24.5 | process-11 |
| Between rounds: backoff, closure | 41.5 | 41.8 | 47.3 | 63.1 | process-57 |
| Unattributed | 4.4 | 2.5 | 8.8 | 43.1 | process-57 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 34.7 | 32.3 | 47.9 | 57.7 | process-57 |
| CPU time per call, µs | 819 | 794 | 930 | 1398 | process-37 |
| Calls/s | 1759 | 1761 | 1773 | 1837 | process-78 |
| Retransmitted TCP segments, % | 0.13 | 0.01 | 0.35 | 2.0 | process-2 |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| process-57 | 7.5 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 42.6 (median 7.5); Start delay in the load generator, ms 291 (median 0.79); Transit: network, relays, receive queues, ms 1714 (median 298). **fault of a peer or a link**: Retransmitted TCP segments, % 1.7 (median 0.01); Retransmission, or no reply, ms 408 (median 14.7). **waiting for others**: Admission and throttle, ms 219 (median 89.5). |
| process-2 | 4.5 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 34.4 (median 7.5); Start delay in the load generator, ms 162 (median 0.79); Transit: network, relays, receive queues, ms 1409 (median 298). **fault of a peer or a link**: Retransmitted TCP segments, % 2.0 (median 0.01); Retransmission, or no reply, ms 171 (median 14.7). **waiting for others**: Admission and throttle, ms 244 (median 89.5). |
| process-11 | 3.0 | Transit: network, relays, receive queues | **slower machine**: Start delay in the load generator, ms 114 (median 0.79); Transit: network, relays, receive queues, ms 1116 (median 298). **fault of a peer or a link**: Retransmitted TCP segments, % 1.7 (median 0.01); Retransmission, or no reply, ms 99.9 (median 14.7). |
| process-71 | 2.5 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 61.0 (median 7.5); Start delay in the load generator, ms 36.5 (median 0.79); Transit: network, relays, receive queues, ms 822 (median 298). **fault of a peer or a link**: Retransmission, or no reply, ms 57.7 (median 14.7). **waiting for others**: Admission and throttle, ms 282 (median 89.5). |
| process-37 | 2.4 | Transit: network, relays, receive queues | **slower machine**: CPU time per call, µs 1398 (median 794); Start delay in the load generator, ms 58.2 (median 0.79); Transit: network, relays, receive queues, ms 909 (median 298). **fault of a peer or a link**: Retransmission, or no reply, ms 85.0 (median 14.7). **waiting for others**: Admission and throttle, ms 273 (median 89.5). |
| process-78 | 1.6 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 38.0 (median 7.5); Start delay in the load generator, ms 48.3 (median 0.79). **fault of a peer or a link**: Retransmitted TCP segments, % 1.2 (median 0.01). |
| process-44 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 23.4 (median 7.5); Start delay in the load generator, ms 2.8 (median 0.79). |
| process-15 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 53.1 (median 7.5); Start delay in the load generator, ms 10.8 (median 0.79). |
| process-75 | 1.2 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 22.1 (median 7.5). |
| process-82 | 1.2 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 18.2 (median 7.5). |
| process-3 | 1.2 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 34.2 (median 7.5); Start delay in the load generator, ms 3.0 (median 0.79). |
| process-58 | 1.1 | Waiting for other shards or locks | **slower machine**: Start delay in the load generator, ms 2.9 (median 0.79). |
| process-10 | 1.1 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 27.6 (median 7.5); Start delay in the load generator, ms 4.3 (median 0.79). |
| process-70 | 1.1 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 22.9 (median 7.5). |
| process-43 | 1.1 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 45.5 (median 7.5); Start delay in the load generator, ms 7.7 (median 0.79). |

13 more have differences, which the JSON lists.
