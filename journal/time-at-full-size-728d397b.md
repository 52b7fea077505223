# Generated tables of the second run at full size

The output of `bench --time-accounting` for [the run of 728d397b](time-at-full-size-after-flow-control.md): the first job, and then the second without its warm-up.

## Time accounting

The job took 141 s. 17569455 transactions were checked, with no violation.

| Step: seconds from its start until the load processes had finished | Finished | 50% | 90% | Last | Long tail | Last process |
|---|---|---|---|---|---|---|
| start | 84 of 84 | 0.77 | 0.98 | 1.6 | 0.63 | process-10 |
| preload | 84 of 84 | 14.4 | 14.6 | 14.7 | 0.14 | process-75 |
| warm-up of phase warm | 84 of 84 | 5.3 | 5.5 | 5.9 | 0.42 | process-5 |
| load of phase warm | 84 of 84 | 10.0 | 10.0 | 10.0 | 0.02 | process-10 |
| drain of phase warm | 84 of 84 | 0.18 | 0.60 | 1.0 | 0.45 | process-10 |
| warm-up of phase half | 84 of 84 | 6.0 | 6.1 | 9.7 | 3.5 | process-10 |
| load of phase half | 84 of 84 | 20.0 | 20.0 | 20.0 | 0.03 | process-68 |
| drain of phase half | 84 of 84 | 0.74 | 1.2 | 1.4 | 0.19 | process-45 |
| warm-up of phase main | 84 of 84 | 8.9 | 9.6 | 9.9 | 0.28 | process-55 |
| load of phase main | 84 of 84 | 30.0 | 30.0 | 30.0 | 0.04 | process-44 |
| drain of phase main | 84 of 84 | 5.0 | 5.3 | 5.5 | 0.26 | process-49 |
| warm-up of phase after | 84 of 84 | 5.8 | 6.1 | 6.5 | 0.45 | process-9 |
| load of phase after | 84 of 84 | 15.0 | 15.0 | 15.0 | 0.03 | process-10 |
| drain of phase after | 84 of 84 | 1.3 | 1.7 | 2.3 | 0.55 | process-11 |
| settlement | 84 of 84 | 0.02 | 0.22 | 0.35 | 0.13 | process-79 |
| read-back | 84 of 84 | 0.30 | 0.42 | 4.2 | 3.8 | process-65 |
| check, which all processes end together | 1 of 1 | 9.4 | 9.4 | 9.4 | 0 | process-0 |

### Phase warm: `boards` on 400 storage nodes, from 84 load processes

Offered 30000/s for 10.0 s, and done 30120/s. Failed: 0.000%.

The measured machines have 1220 cores, of which the hosts withheld 216. The processes used 190, or 6309 µs per transaction.

| CPU roofline of `boards`, for | µs per transaction | Highest rate: cores / cost | Without stolen cores | Least time for this work, s | Time / least time | Used CPU / cost |
|---|---|---|---|---|---|---|
| few nodes, whose messages and syncs are shared | 114 | 10657666 | 8774862 | 0.03 | 354 | 55.1 |
| 400 nodes, where almost nothing is shared | 1290 | 945943 | 778831 | 0.32 | 31.4 | 4.9 |

| Latency, ms | p50 | p99 | Floor | p50 / floor | How the floor is counted |
|---|---|---|---|---|---|
| Read | 36.7 | 305 | 8.6 | 4.3 | 2 round trips of 4.305 |
| Commit | 62.4 | 321 | 17.5 | 3.6 | 4 round trips, and 2 syncs of 0.162 |

Null system on the same machines: commits 44/174, 72/559 and 160/none ms at 30,000, 150,000 and 300,000/s; lost 0, 0 and 1.4%

| Critical path of 10% of the calls, mean ms | Read, typical | Read, slowest 1% | Commit, typical | Commit, slowest 1% |
|---|---|---|---|---|
| Start delay in the load generator | 0.86 | 18.2 | 0.93 | 26.5 |
| Admission and throttle | 0.18 | 13.6 | 0.13 | 20.6 |
| Retransmission, or no reply | 1.2 | 27.4 | 1.9 | 38.5 |
| Transit: network, relays, receive queues | 19.8 | 192 | 34.0 | 259 |
| Queueing in the node | 5.5 | 20.5 | 9.6 | 23.3 |
| Waiting for other shards or locks | 4.1 | 116 | 3.4 | 50.3 |
| Store: replication and sync | 4.4 | 12.5 | 12.7 | 21.6 |
| Between rounds: backoff, closure | 0.01 | 0.25 | 0.03 | 1.9 |
| Unattributed | 0.11 | 2.3 | 0.23 | 3.0 |
| **Latency** | 36.1 | 403 | 62.8 | 444 |
| Rounds | 1.1 | 3.7 | 2.2 | 2.5 |
| Sampled calls | 1508 | 151 | 1511 | 151 |

#### Storage nodes

400 of 400 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 10.1 | 10.1 | 12.2 | 16.6 | storage-185 |
| Computing: GC | 0.28 | 0 | 0.89 | 2.4 | storage-319 |
| Sending: system time, also of disk calls | 7.5 | 7.4 | 8.5 | 9.7 | storage-34 |
| Sending: interrupts | 6.2 | 6.4 | 8.1 | 9.4 | storage-70 |
| Other processes, such as a tunnel | 21.7 | 22.4 | 28.2 | 32.6 | storage-288 |
| Stolen by the host | 15.9 | 9.7 | 41.6 | 67.5 | storage-268 |
| Idle while a thread waits for the disk | 2.0 | 2.0 | 2.9 | 5.6 | storage-283 |
| Idle otherwise | 36.2 | 38.6 | 45.5 | 57.6 | storage-135 |
| Unattributed | 0.11 | 0.13 | 0.49 | 4.8 | storage-244 |
| **What a round on a critical path waits for, ms** |  |  |  |  |  |
| Retransmission, or no reply | 1.4 | 0 | 2.4 | 64.0 | storage-4 |
| Transit: network, relays, receive queues | 17.8 | 16.8 | 24.6 | 57.5 | storage-110 |
| Queueing in the node | 3.2 | 1.6 | 8.8 | 22.1 | storage-73 |
| Waiting for other shards or locks | 8.1 | 5.3 | 16.7 | 63.1 | storage-69 |
| Store: replication and sync | 4.7 | 4.6 | 6.5 | 10.2 | storage-73 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 21.3 | 19.9 | 30.7 | 51.0 | storage-250 |
| Event loop busy, % of the time | 41.1 | 41.1 | 48.1 | 69.5 | storage-319 |
| Wait of a task for the event loop, ms | 0.14 | 0.10 | 0.28 | 0.99 | storage-268 |
| Log sync in progress, % of the time | 45.3 | 43.6 | 61.5 | 79.5 | storage-73 |
| Duration of a log sync, ms | 1.5 | 1.0 | 2.8 | 8.9 | storage-73 |
| Shortest round trip before the load, ms | 5.3 | 4.3 | 9.7 | 17.8 | storage-213 |
| Reported queueing, ms | 4.3 | 2.3 | 10.7 | 39.7 | storage-40 |
| New calls that it throttles, % | 0 | 0 | 0 | 0 |  |
| Requests in progress | 4.6 | 3.3 | 8.3 | 38.3 | storage-188 |
| CPU time per frame, µs | 121 | 107 | 171 | 552 | storage-216 |
| Requests/s | 536 | 508 | 663 | 1177 | storage-101 |
| Received frames/s | 3365 | 3434 | 4764 | 6183 | storage-288 |
| Relayed requests/s | 727 | 663 | 1442 | 2288 | storage-360 |
| Shards led | 5.0 | 5.0 | 5.5 | 10.0 | storage-36 |
| Writes/s of the hottest key | 6.4 | 0 | 0 | 501 | storage-43 |
| Reads/s of the hottest key | 9.6 | 0 | 0 | 379 | storage-69 |
| Restarts | 0 | 0 | 0 | 0 |  |
| Stalls of 500 ms or more, s in all | 0 | 0 | 0 | 0 |  |
| Unanswered polls | 0 | 0 | 0 | 0 |  |
| Slowest answer to a poll, ms | 342 | 365 | 435 | 579 | storage-4 |
| Leaderships ended by an election or a handover | 0.18 | 0 | 0 | 5.0 | storage-110 |
| Retransmitted TCP segments, % | 0.08 | 0.08 | 0.10 | 0.32 | storage-4 |
| Dropped frames/s | 0 | 0 | 0 | 0 |  |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| storage-188 | 4.1 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 28.7 (median 9.7). **more work**: Requests/s 972 (median 508); Writes/s of the hottest key 207 (median 0); Reads/s of the hottest key 360 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 3.3 (median 0). **waiting for others**: Waiting for other shards or locks, ms 51.6 (median 5.3). |
| storage-73 | 3.6 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 65.1 (median 9.7); Threads runnable without a core, % of the cores 48.0 (median 19.9); Duration of a log sync, ms 8.9 (median 1.0); Transit: network, relays, receive queues, ms 48.2 (median 16.8). **waiting for others**: Store: replication and sync, ms 10.2 (median 4.6). |
| storage-102 | 3.0 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 40.7 (median 9.7); Transit: network, relays, receive queues, ms 34.1 (median 16.8). **waiting for others**: Waiting for other shards or locks, ms 13.9 (median 5.3). |
| storage-379 | 2.9 | Waiting for other shards or locks | **more work**: Requests/s 967 (median 508); Writes/s of the hottest key 231 (median 0); Reads/s of the hottest key 328 (median 0). **waiting for others**: Waiting for other shards or locks, ms 61.0 (median 5.3). |
| storage-268 | 2.8 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 67.5 (median 9.7); Threads runnable without a core, % of the cores 49.0 (median 19.9); Duration of a log sync, ms 7.3 (median 1.0); Transit: network, relays, receive queues, ms 37.6 (median 16.8). **fault of a peer or a link**: Leaderships ended by an election or a handover 5.0 (median 0); Retransmission, or no reply, ms 30.1 (median 0). |
| storage-4 | 2.4 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 62.3 (median 9.7); Duration of a log sync, ms 5.2 (median 1.0). **fault of a peer or a link**: Retransmission, or no reply, ms 64.0 (median 0). |
| storage-65 | 2.3 | Waiting for other shards or locks | **more work**: Requests/s 942 (median 508); Writes/s of the hottest key 153 (median 0); Reads/s of the hottest key 208 (median 0). **waiting for others**: Waiting for other shards or locks, ms 57.9 (median 5.3). |
| storage-85 | 2.2 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 81.0 (median 0); Reads/s of the hottest key 107 (median 0). **waiting for others**: Waiting for other shards or locks, ms 51.1 (median 5.3). |
| storage-232 | 2.1 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 28.4 (median 9.7). **more work**: Writes/s of the hottest key 76.0 (median 0); Reads/s of the hottest key 104 (median 0). **waiting for others**: Waiting for other shards or locks, ms 31.4 (median 5.3). |
| storage-296 | 2.1 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 81.0 (median 0); Reads/s of the hottest key 165 (median 0). **waiting for others**: Waiting for other shards or locks, ms 51.5 (median 5.3). |
| storage-110 | 1.7 | Transit: network, relays, receive queues | **slower machine**: Transit: network, relays, receive queues, ms 57.5 (median 16.8). **fault of a peer or a link**: Leaderships ended by an election or a handover 5.0 (median 0); Retransmission, or no reply, ms 4.3 (median 0). |
| storage-60 | 1.7 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 44.9 (median 9.7); Threads runnable without a core, % of the cores 49.0 (median 19.9); Duration of a log sync, ms 4.8 (median 1.0). **fault of a peer or a link**: Retransmission, or no reply, ms 9.1 (median 0). |
| storage-264 | 1.7 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 32.6 (median 9.7); Threads runnable without a core, % of the cores 41.9 (median 19.9); Duration of a log sync, ms 3.4 (median 1.0). **fault of a peer or a link**: Leaderships ended by an election or a handover 5.0 (median 0); Retransmission, or no reply, ms 18.6 (median 0). |
| storage-69 | 1.6 | Waiting for other shards or locks | **more work**: Requests/s 934 (median 508); Received frames/s 5971 (median 3434); Writes/s of the hottest key 208 (median 0); Reads/s of the hottest key 379 (median 0). **waiting for others**: Waiting for other shards or locks, ms 63.1 (median 5.3). |
| storage-196 | 1.3 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 58.5 (median 9.7); Duration of a log sync, ms 3.8 (median 1.0); Shortest round trip before the load, ms 16.0 (median 4.3). |

258 more have differences, which the JSON lists.

#### Load processes

84 of 84 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 4.7 | 4.8 | 5.7 | 7.9 | process-0 |
| Computing: GC | 1.5 | 1.3 | 2.1 | 3.7 | process-10 |
| Sending: system time, also of disk calls | 5.1 | 4.8 | 6.6 | 7.3 | process-22 |
| Sending: interrupts | 3.3 | 3.4 | 3.8 | 3.9 | process-54 |
| Other processes, such as a tunnel | 9.1 | 10.0 | 11.1 | 14.7 | process-0 |
| Stolen by the host | 20.9 | 15.0 | 52.3 | 64.5 | process-10 |
| Idle while a thread waits for the disk | 0 | 0 | 0 | 0 |  |
| Idle otherwise | 55.3 | 58.4 | 75.4 | 80.7 | process-38 |
| Unattributed | 0 | 0 | 0.18 | 0.82 | process-29 |
| **What a call waits for, ms** |  |  |  |  |  |
| Start delay in the load generator | 1.3 | 0.51 | 2.6 | 11.5 | process-29 |
| Admission and throttle | 0.52 | 0.11 | 1.4 | 9.3 | process-29 |
| Retransmission, or no reply | 2.7 | 2.2 | 5.1 | 11.0 | process-12 |
| Transit: network, relays, receive queues | 33.6 | 25.5 | 62.3 | 108 | process-12 |
| Queueing in the node | 8.1 | 8.1 | 9.1 | 9.9 | process-41 |
| Waiting for other shards or locks | 19.6 | 19.2 | 23.4 | 26.3 | process-49 |
| Store: replication and sync | 8.6 | 8.6 | 9.1 | 9.8 | process-35 |
| Between rounds: backoff, closure | 0.04 | 0.01 | 0.10 | 0.51 | process-29 |
| Unattributed | 0.24 | 0.15 | 0.42 | 1.2 | process-7 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 8.2 | 5.3 | 18.7 | 26.0 | process-10 |
| CPU time per call, µs | 1573 | 1531 | 1853 | 2117 | process-22 |
| Calls/s | 359 | 358 | 369 | 372 | process-20 |
| Retransmitted TCP segments, % | 0.06 | 0.03 | 0.16 | 0.36 | process-15 |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| process-29 | 13.5 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 58.8 (median 15.0); Start delay in the load generator, ms 11.5 (median 0.51); Transit: network, relays, receive queues, ms 79.1 (median 25.5). **waiting for others**: Admission and throttle, ms 9.3 (median 0.11). |
| process-7 | 13.2 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 44.8 (median 15.0); Start delay in the load generator, ms 7.2 (median 0.51); Transit: network, relays, receive queues, ms 85.6 (median 25.5). **waiting for others**: Admission and throttle, ms 4.4 (median 0.11). |
| process-12 | 10.6 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 59.8 (median 15.0); Start delay in the load generator, ms 5.5 (median 0.51); Transit: network, relays, receive queues, ms 108 (median 25.5). **fault of a peer or a link**: Retransmission, or no reply, ms 11.0 (median 2.2). **waiting for others**: Admission and throttle, ms 4.1 (median 0.11). |
| process-5 | 6.5 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 55.4 (median 15.0); Start delay in the load generator, ms 4.8 (median 0.51); Transit: network, relays, receive queues, ms 69.1 (median 25.5). |
| process-10 | 5.1 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 64.5 (median 15.0); Threads runnable without a core, % of the cores 26.0 (median 5.3); Start delay in the load generator, ms 4.9 (median 0.51); Transit: network, relays, receive queues, ms 85.6 (median 25.5). **fault of a peer or a link**: Retransmission, or no reply, ms 6.6 (median 2.2). |
| process-15 | 4.7 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 52.5 (median 15.0); Start delay in the load generator, ms 3.5 (median 0.51); Transit: network, relays, receive queues, ms 68.5 (median 25.5). |
| process-8 | 4.5 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 60.9 (median 15.0); Start delay in the load generator, ms 9.9 (median 0.51); Transit: network, relays, receive queues, ms 76.0 (median 25.5). **fault of a peer or a link**: Retransmission, or no reply, ms 7.6 (median 2.2). **waiting for others**: Admission and throttle, ms 2.7 (median 0.11). |
| process-26 | 2.7 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 49.6 (median 15.0). |
| process-44 | 2.2 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 54.5 (median 15.0); Start delay in the load generator, ms 2.6 (median 0.51); Transit: network, relays, receive queues, ms 64.3 (median 25.5). |
| process-6 | 1.7 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 51.8 (median 15.0); Start delay in the load generator, ms 2.6 (median 0.51). |
| process-30 | 1.6 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 38.1 (median 15.0). |
| process-68 | 1.6 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 60.5 (median 15.0); Start delay in the load generator, ms 4.5 (median 0.51); Transit: network, relays, receive queues, ms 62.3 (median 25.5). **waiting for others**: Admission and throttle, ms 2.1 (median 0.11). |
| process-51 | 1.2 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 44.6 (median 15.0); Start delay in the load generator, ms 2.6 (median 0.51). |
| process-41 | 1.2 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 39.7 (median 15.0). |
| process-46 | 0.94 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 33.8 (median 15.0). |

12 more have differences, which the JSON lists.

### Phase half: `boards` on 400 storage nodes, from 84 load processes

Offered 150000/s for 20.0 s, and done 149835/s. Failed: 0.009%, 256 overloaded.

The measured machines have 1220 cores, of which the hosts withheld 178. The processes used 282, or 1882 µs per transaction.

| CPU roofline of `boards`, for | µs per transaction | Highest rate: cores / cost | Without stolen cores | Least time for this work, s | Time / least time | Used CPU / cost |
|---|---|---|---|---|---|---|
| few nodes, whose messages and syncs are shared | 114 | 10660406 | 9107174 | 0.28 | 71.1 | 16.4 |
| 400 nodes, where almost nothing is shared | 1289 | 946157 | 808301 | 3.2 | 6.3 | 1.5 |

| Latency, ms | p50 | p99 | Floor | p50 / floor | How the floor is counted |
|---|---|---|---|---|---|
| Read | 118 | 564 | 8.6 | 13.7 | 2 round trips of 4.305 |
| Commit | 212 | 638 | 17.5 | 12.1 | 4 round trips, and 2 syncs of 0.158 |

Null system on the same machines: commits 44/174, 72/559 and 160/none ms at 30,000, 150,000 and 300,000/s; lost 0, 0 and 1.4%

| Critical path of 6.7% of the calls, mean ms | Read, typical | Read, slowest 1% | Read, failed | Commit, typical | Commit, slowest 1% | Commit, failed |
|---|---|---|---|---|---|---|
| Start delay in the load generator | 1.2 | 8.2 | 1.8 | 0.86 | 10.8 | 11.4 |
| Admission and throttle | 0.11 | 58.5 | 1037 | 0.06 | 61.1 | 1026 |
| Retransmission, or no reply | 3.1 | 52.6 | 0 | 2.7 | 39.4 | 23.5 |
| Transit: network, relays, receive queues | 66.6 | 399 | 0 | 111 | 515 | 434 |
| Queueing in the node | 14.0 | 24.5 | 0 | 24.3 | 46.0 | 6.4 |
| Waiting for other shards or locks | 28.5 | 226 | 0 | 59.6 | 250 | 0 |
| Store: replication and sync | 3.9 | 5.0 | 0 | 13.9 | 24.6 | 5.2 |
| Between rounds: backoff, closure | 0.03 | 0.42 | 0 | 0.03 | 2.2 | 0.03 |
| Unattributed | 0.38 | 4.9 | 1.3 | 0.30 | 5.0 | 0.05 |
| **Latency** | 118 | 779 | 1040 | 212 | 954 | 1506 |
| Rounds | 1.0 | 2.5 | 0 | 2.1 | 2.7 | 0.71 |
| Sampled calls | 9959 | 996 | 9 | 10030 | 1003 | 7 |

#### Storage nodes

400 of 400 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 15.3 | 15.6 | 18.2 | 24.7 | storage-265 |
| Computing: GC | 0.93 | 0.91 | 1.4 | 2.3 | storage-113 |
| Sending: system time, also of disk calls | 7.9 | 7.9 | 8.4 | 9.8 | storage-332 |
| Sending: interrupts | 6.6 | 6.9 | 8.0 | 9.4 | storage-346 |
| Other processes, such as a tunnel | 27.5 | 29.0 | 34.3 | 37.0 | storage-394 |
| Stolen by the host | 13.4 | 8.5 | 33.5 | 61.8 | storage-196 |
| Idle while a thread waits for the disk | 1.2 | 1.2 | 1.8 | 2.9 | storage-302 |
| Idle otherwise | 27.0 | 27.7 | 31.4 | 64.5 | storage-268 |
| Unattributed | 0.06 | 0.06 | 0.37 | 2.9 | storage-148 |
| **What a round on a critical path waits for, ms** |  |  |  |  |  |
| Retransmission, or no reply | 3.7 | 0.10 | 10.2 | 108 | storage-56 |
| Transit: network, relays, receive queues | 61.6 | 60.5 | 73.7 | 111 | storage-35 |
| Queueing in the node | 11.3 | 9.6 | 18.8 | 52.5 | storage-40 |
| Waiting for other shards or locks | 26.9 | 22.5 | 46.1 | 118 | storage-143 |
| Store: replication and sync | 5.5 | 5.1 | 7.7 | 20.4 | storage-35 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 29.4 | 27.9 | 37.8 | 71.1 | storage-332 |
| Event loop busy, % of the time | 66.7 | 68.0 | 74.0 | 93.3 | storage-265 |
| Wait of a task for the event loop, ms | 0.82 | 0.74 | 1.3 | 3.4 | storage-51 |
| Log sync in progress, % of the time | 65.4 | 67.2 | 72.0 | 78.3 | storage-289 |
| Duration of a log sync, ms | 2.3 | 2.0 | 3.6 | 9.7 | storage-51 |
| Shortest round trip before the load, ms | 5.3 | 4.3 | 9.7 | 17.8 | storage-213 |
| Reported queueing, ms | 12.4 | 10.0 | 21.8 | 59.5 | storage-193 |
| New calls that it throttles, % | 0.10 | 0 | 0 | 38.5 | storage-40 |
| Requests in progress | 58.9 | 50.2 | 99.2 | 298 | storage-69 |
| CPU time per frame, µs | 58.9 | 41.8 | 69.5 | 885 | storage-74 |
| Requests/s | 2448 | 2426 | 3229 | 4455 | storage-199 |
| Received frames/s | 11446 | 11731 | 15650 | 19412 | storage-382 |
| Relayed requests/s | 3484 | 3500 | 5640 | 8023 | storage-382 |
| Shards led | 5.0 | 5.0 | 6.8 | 9.2 | storage-138 |
| Writes/s of the hottest key | 59.5 | 0 | 127 | 2505 | storage-43 |
| Reads/s of the hottest key | 87.0 | 0 | 256 | 1847 | storage-379 |
| Restarts | 0 | 0 | 0 | 0 |  |
| Stalls of 500 ms or more, s in all | 0 | 0 | 0 | 0 |  |
| Unanswered polls | 0 | 0 | 0 | 0 |  |
| Slowest answer to a poll, ms | 266 | 267 | 324 | 454 | storage-60 |
| Leaderships ended by an election or a handover | 0.61 | 0 | 3.0 | 7.0 | storage-24 |
| Retransmitted TCP segments, % | 0.03 | 0.02 | 0.05 | 0.19 | storage-104 |
| Dropped frames/s | 0 | 0 | 0 | 0 |  |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| storage-85 | 5.0 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 436 (median 0); Reads/s of the hottest key 760 (median 0). **waiting for others**: Waiting for other shards or locks, ms 109 (median 22.5). |
| storage-143 | 3.3 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 101 (median 0); Reads/s of the hottest key 396 (median 0). **waiting for others**: Waiting for other shards or locks, ms 118 (median 22.5). |
| storage-155 | 2.7 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 71.5 (median 0); Reads/s of the hottest key 370 (median 0). **waiting for others**: Waiting for other shards or locks, ms 87.8 (median 22.5). |
| storage-374 | 2.2 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 284 (median 0); Reads/s of the hottest key 460 (median 0). **waiting for others**: Waiting for other shards or locks, ms 78.4 (median 22.5). |
| storage-40 | 2.2 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 60.3 (median 8.5); Threads runnable without a core, % of the cores 58.6 (median 27.9); Duration of a log sync, ms 7.4 (median 2.0). **saturation**: New calls that it throttles, % 38.5 (median 0). **fault of a peer or a link**: Leaderships ended by an election or a handover 5.0 (median 0); Retransmission, or no reply, ms 26.6 (median 0.10). **waiting for others**: Store: replication and sync, ms 13.3 (median 5.1). |
| storage-301 | 1.8 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 90.8 (median 0); Reads/s of the hottest key 468 (median 0). **waiting for others**: Waiting for other shards or locks, ms 80.6 (median 22.5). |
| storage-35 | 1.6 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 41.6 (median 8.5); Shortest round trip before the load, ms 16.7 (median 4.3). **fault of a peer or a link**: Leaderships ended by an election or a handover 4.0 (median 0); Retransmission, or no reply, ms 20.5 (median 0.10). **waiting for others**: Store: replication and sync, ms 20.4 (median 5.1). |
| storage-59 | 1.4 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 36.8 (median 8.5). **more work**: Writes/s of the hottest key 116 (median 0); Reads/s of the hottest key 184 (median 0). **fault of a peer or a link**: Leaderships ended by an election or a handover 3.0 (median 0); Retransmission, or no reply, ms 8.2 (median 0.10). |
| storage-24 | 1.3 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 24.8 (median 8.5). **fault of a peer or a link**: Leaderships ended by an election or a handover 7.0 (median 0); Retransmission, or no reply, ms 12.4 (median 0.10). **waiting for others**: Store: replication and sync, ms 14.3 (median 5.1). |
| storage-379 | 1.2 | Transit: network, relays, receive queues | **more work**: Writes/s of the hottest key 1144 (median 0); Reads/s of the hottest key 1847 (median 0). **waiting for others**: Waiting for other shards or locks, ms 62.2 (median 22.5). |
| storage-232 | 1.2 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 20.2 (median 8.5). **more work**: Writes/s of the hottest key 386 (median 0); Reads/s of the hottest key 576 (median 0). **waiting for others**: Waiting for other shards or locks, ms 56.5 (median 22.5). |
| storage-88 | 1.1 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 21.2 (median 8.5). **more work**: Writes/s of the hottest key 201 (median 0); Reads/s of the hottest key 290 (median 0). **waiting for others**: Waiting for other shards or locks, ms 49.2 (median 22.5). |
| storage-193 | 1.1 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 37.6 (median 8.5). **more work**: Writes/s of the hottest key 62.2 (median 0); Reads/s of the hottest key 66.0 (median 0). **saturation**: Reported queueing, ms 59.5 (median 10.0). **fault of a peer or a link**: Leaderships ended by an election or a handover 5.0 (median 0); Retransmission, or no reply, ms 27.7 (median 0.10). **waiting for others**: Store: replication and sync, ms 11.6 (median 5.1). |
| storage-293 | 0.98 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 55.7 (median 8.5); Duration of a log sync, ms 6.1 (median 2.0). **more work**: Writes/s of the hottest key 526 (median 0); Reads/s of the hottest key 792 (median 0). |
| storage-234 | 0.94 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 40.6 (median 8.5). **more work**: Writes/s of the hottest key 253 (median 0); Reads/s of the hottest key 516 (median 0). **fault of a peer or a link**: Leaderships ended by an election or a handover 4.0 (median 0); Retransmission, or no reply, ms 9.2 (median 0.10). **waiting for others**: Waiting for other shards or locks, ms 53.9 (median 22.5). |

232 more have differences, which the JSON lists.

#### Load processes

84 of 84 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 13.1 | 13.0 | 14.1 | 16.9 | process-22 |
| Computing: GC | 0.58 | 0.53 | 0.75 | 1.6 | process-10 |
| Sending: system time, also of disk calls | 7.5 | 7.4 | 8.1 | 9.2 | process-22 |
| Sending: interrupts | 4.5 | 4.6 | 5.0 | 5.3 | process-14 |
| Other processes, such as a tunnel | 16.3 | 16.9 | 20.7 | 23.3 | process-0 |
| Stolen by the host | 16.8 | 10.7 | 39.0 | 63.4 | process-10 |
| Idle while a thread waits for the disk | 0 | 0 | 0 | 0 |  |
| Idle otherwise | 41.0 | 44.6 | 52.6 | 58.9 | process-50 |
| Unattributed | 0.20 | 0.17 | 0.45 | 0.75 | process-6 |
| **What a call waits for, ms** |  |  |  |  |  |
| Start delay in the load generator | 1.4 | 0.57 | 3.8 | 13.7 | process-10 |
| Admission and throttle | 1.7 | 0.86 | 2.1 | 44.8 | process-10 |
| Retransmission, or no reply | 3.9 | 3.0 | 6.0 | 23.6 | process-10 |
| Transit: network, relays, receive queues | 106 | 90.3 | 147 | 417 | process-10 |
| Queueing in the node | 20.4 | 20.5 | 20.9 | 21.5 | process-36 |
| Waiting for other shards or locks | 49.3 | 50.9 | 53.6 | 55.6 | process-69 |
| Store: replication and sync | 9.4 | 9.4 | 9.6 | 10.2 | process-9 |
| Between rounds: backoff, closure | 0.08 | 0.03 | 0.20 | 0.91 | process-10 |
| Unattributed | 0.52 | 0.19 | 1.2 | 7.6 | process-10 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 25.2 | 22.0 | 37.9 | 43.4 | process-10 |
| CPU time per call, µs | 592 | 589 | 625 | 746 | process-22 |
| Calls/s | 1787 | 1788 | 1800 | 1812 | process-60 |
| Retransmitted TCP segments, % | 0.07 | 0.01 | 0.24 | 0.79 | process-10 |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| process-10 | 41.2 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 63.4 (median 10.7); Start delay in the load generator, ms 13.7 (median 0.57); Transit: network, relays, receive queues, ms 417 (median 90.3). **fault of a peer or a link**: Retransmission, or no reply, ms 23.6 (median 3.0). **waiting for others**: Admission and throttle, ms 44.8 (median 0.86). |
| process-68 | 5.8 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 57.4 (median 10.7); Start delay in the load generator, ms 8.6 (median 0.57); Transit: network, relays, receive queues, ms 222 (median 90.3). **fault of a peer or a link**: Retransmission, or no reply, ms 9.4 (median 3.0). **waiting for others**: Admission and throttle, ms 9.5 (median 0.86). |
| process-22 | 3.1 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 36.1 (median 10.7); Start delay in the load generator, ms 4.5 (median 0.57); Transit: network, relays, receive queues, ms 195 (median 90.3). |
| process-44 | 2.6 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 50.1 (median 10.7); Start delay in the load generator, ms 5.2 (median 0.57); Transit: network, relays, receive queues, ms 186 (median 90.3). **waiting for others**: Admission and throttle, ms 3.9 (median 0.86). |
| process-32 | 2.0 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 39.0 (median 10.7); Start delay in the load generator, ms 5.1 (median 0.57). **waiting for others**: Admission and throttle, ms 4.1 (median 0.86). |
| process-8 | 1.7 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 48.7 (median 10.7); Start delay in the load generator, ms 5.6 (median 0.57). |
| process-45 | 1.5 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 34.5 (median 10.7); Start delay in the load generator, ms 4.5 (median 0.57). |
| process-17 | 1.5 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 39.0 (median 10.7); Start delay in the load generator, ms 3.8 (median 0.57). **waiting for others**: Admission and throttle, ms 5.1 (median 0.86). |
| process-15 | 1.1 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 40.2 (median 10.7); Start delay in the load generator, ms 2.7 (median 0.57). |
| process-7 | 1.0 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 23.8 (median 10.7). |
| process-39 | 0.92 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 36.7 (median 10.7); Start delay in the load generator, ms 2.6 (median 0.57). |
| process-11 | 0.89 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 33.0 (median 10.7). |
| process-5 | 0.89 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 42.8 (median 10.7); Start delay in the load generator, ms 3.6 (median 0.57). **waiting for others**: Admission and throttle, ms 3.0 (median 0.86). |
| process-41 | 0.88 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 31.5 (median 10.7). |
| process-79 | 0.87 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 23.9 (median 10.7). |

9 more have differences, which the JSON lists.

### Phase main: `boards` on 400 storage nodes, from 84 load processes

Offered 300000/s for 30.0 s, and done 296850/s. Failed: 1.184%, 9199 conflict, 82795 overloaded, 11562 skipped, 1134 unavailable, 1762 unknown.

The measured machines have 1220 cores, of which the hosts withheld 151. The processes used 351, or 1183 µs per transaction.

| CPU roofline of `boards`, for | µs per transaction | Highest rate: cores / cost | Without stolen cores | Least time for this work, s | Time / least time | Used CPU / cost |
|---|---|---|---|---|---|---|
| few nodes, whose messages and syncs are shared | 114 | 10676242 | 9356616 | 0.83 | 36.0 | 10.3 |
| 400 nodes, where almost nothing is shared | 1288 | 947392 | 830291 | 9.4 | 3.2 | 0.92 |

| Latency, ms | p50 | p99 | Floor | p50 / floor | How the floor is counted |
|---|---|---|---|---|---|
| Read | 341 | 1918 | 8.6 | 39.6 | 2 round trips of 4.305 |
| Commit | 403 | 2163 | 17.5 | 23.0 | 4 round trips, and 2 syncs of 0.157 |

Null system on the same machines: commits 44/174, 72/559 and 160/none ms at 30,000, 150,000 and 300,000/s; lost 0, 0 and 1.4%

| Critical path of 2.2% of the calls, mean ms | Read, typical | Read, slowest 1% | Read, failed | Commit, typical | Commit, slowest 1% | Commit, failed |
|---|---|---|---|---|---|---|
| Start delay in the load generator | 3.4 | 5.2 | 20.5 | 2.2 | 3.3 | 15.9 |
| Admission and throttle | 4.5 | 187 | 198 | 0.87 | 86.8 | 147 |
| Retransmission, or no reply | 2.5 | 80.4 | 6.1 | 2.6 | 19.5 | 36.0 |
| Transit: network, relays, receive queues | 136 | 522 | 3.8 | 208 | 376 | 67.8 |
| Queueing in the node | 31.5 | 83.7 | 2.6 | 55.3 | 145 | 17.8 |
| Waiting for other shards or locks | 157 | 1601 | 12.0 | 112 | 2454 | 979 |
| Store: replication and sync | 4.9 | 52.9 | 3.1 | 21.4 | 50.1 | 7.0 |
| Between rounds: backoff, closure | 0.12 | 0.30 | 0 | 0.07 | 146 | 82.2 |
| Unattributed | 1.4 | 2.6 | 1.0 | 0.87 | 1.6 | 3.1 |
| **Latency** | 341 | 2535 | 247 | 403 | 3283 | 1355 |
| Rounds | 1.2 | 3.5 | 0.03 | 2.1 | 3.5 | 0.91 |
| Sampled calls | 9911 | 992 | 883 | 9766 | 977 | 1239 |

#### Storage nodes

400 of 400 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 19.1 | 19.5 | 22.7 | 30.7 | storage-379 |
| Computing: GC | 1.8 | 1.7 | 2.4 | 3.7 | storage-90 |
| Sending: system time, also of disk calls | 8.1 | 8.1 | 8.7 | 10.5 | storage-332 |
| Sending: interrupts | 6.2 | 6.4 | 7.1 | 7.9 | storage-96 |
| Other processes, such as a tunnel | 27.2 | 29.2 | 33.0 | 36.0 | storage-142 |
| Stolen by the host | 12.4 | 7.6 | 29.1 | 61.3 | storage-24 |
| Idle while a thread waits for the disk | 0.87 | 0.82 | 1.3 | 2.1 | storage-219 |
| Idle otherwise | 24.4 | 24.8 | 29.4 | 41.7 | storage-7 |
| Unattributed | 0.11 | 0.08 | 0.40 | 1.8 | storage-244 |
| **What a round on a critical path waits for, ms** |  |  |  |  |  |
| Retransmission, or no reply | 3.6 | 0.64 | 8.1 | 76.1 | storage-7 |
| Transit: network, relays, receive queues | 107 | 103 | 131 | 180 | storage-31 |
| Queueing in the node | 24.8 | 21.4 | 40.4 | 77.8 | storage-54 |
| Waiting for other shards or locks | 99.2 | 82.2 | 168 | 465 | storage-143 |
| Store: replication and sync | 7.9 | 6.3 | 13.0 | 67.1 | storage-293 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 36.6 | 33.8 | 49.5 | 93.5 | storage-247 |
| Event loop busy, % of the time | 81.0 | 83.7 | 91.7 | 109 | storage-265 |
| Wait of a task for the event loop, ms | 2.4 | 2.3 | 3.6 | 6.5 | storage-247 |
| Log sync in progress, % of the time | 60.9 | 62.0 | 68.8 | 75.4 | storage-375 |
| Duration of a log sync, ms | 4.2 | 3.9 | 6.1 | 12.1 | storage-247 |
| Shortest round trip before the load, ms | 5.3 | 4.3 | 9.7 | 17.8 | storage-213 |
| Reported queueing, ms | 25.4 | 22.8 | 40.8 | 133 | storage-293 |
| New calls that it throttles, % | 0.82 | 0 | 0 | 34.0 | storage-26 |
| Requests in progress | 367 | 316 | 589 | 2654 | storage-263 |
| CPU time per frame, µs | 29.6 | 23.1 | 38.4 | 627 | storage-332 |
| Requests/s | 5516 | 5464 | 7576 | 15619 | storage-90 |
| Received frames/s | 24983 | 26025 | 33503 | 48196 | storage-81 |
| Relayed requests/s | 7965 | 8089 | 12373 | 21505 | storage-81 |
| Shards led | 5.0 | 5.0 | 7.0 | 13.8 | storage-90 |
| Writes/s of the hottest key | 139 | 54.2 | 294 | 4931 | storage-43 |
| Reads/s of the hottest key | 217 | 88.0 | 528 | 3959 | storage-379 |
| Restarts | 0 | 0 | 0 | 0 |  |
| Stalls of 500 ms or more, s in all | 0 | 0 | 0 | 0 |  |
| Unanswered polls | 0 | 0 | 0 | 0 |  |
| Slowest answer to a poll, ms | 300 | 296 | 354 | 573 | storage-300 |
| Leaderships ended by an election or a handover | 0.81 | 0 | 3.0 | 7.0 | storage-2 |
| Retransmitted TCP segments, % | 0.02 | 0.01 | 0.06 | 0.26 | storage-104 |
| Dropped frames/s | 0 | 0 | 0 | 0 |  |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| storage-143 | 8.3 | Waiting for other shards or locks | **more work**: Reads/s of the hottest key 478 (median 88.0). **fault of a peer or a link**: Leaderships ended by an election or a handover 4.0 (median 0); Retransmission, or no reply, ms 3.5 (median 0.64). **waiting for others**: Waiting for other shards or locks, ms 465 (median 82.2). |
| storage-65 | 7.5 | Waiting for other shards or locks | **more work**: Requests/s 9503 (median 5464); Writes/s of the hottest key 1433 (median 54.2); Reads/s of the hottest key 2489 (median 88.0). **fault of a peer or a link**: Leaderships ended by an election or a handover 4.0 (median 0); Retransmission, or no reply, ms 3.8 (median 0.64). **waiting for others**: Waiting for other shards or locks, ms 255 (median 82.2). |
| storage-263 | 6.5 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 1405 (median 54.2); Reads/s of the hottest key 2947 (median 88.0). **saturation**: New calls that it throttles, % 14.1 (median 0). **waiting for others**: Waiting for other shards or locks, ms 279 (median 82.2). |
| storage-155 | 6.1 | Waiting for other shards or locks | **more work**: Reads/s of the hottest key 539 (median 88.0). **waiting for others**: Waiting for other shards or locks, ms 422 (median 82.2). |
| storage-48 | 4.5 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 968 (median 54.2); Reads/s of the hottest key 1787 (median 88.0). **fault of a peer or a link**: Retransmission, or no reply, ms 3.0 (median 0.64). **waiting for others**: Waiting for other shards or locks, ms 325 (median 82.2). |
| storage-301 | 4.5 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 188 (median 54.2); Reads/s of the hottest key 709 (median 88.0). **waiting for others**: Waiting for other shards or locks, ms 362 (median 82.2). |
| storage-85 | 4.3 | Waiting for other shards or locks | **slower machine**: CPU time per frame, µs 36.0 (median 23.1). **more work**: Requests/s 9225 (median 5464); Writes/s of the hottest key 848 (median 54.2); Reads/s of the hottest key 1387 (median 88.0). **waiting for others**: Waiting for other shards or locks, ms 300 (median 82.2). |
| storage-293 | 3.1 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 55.9 (median 7.6). **more work**: Writes/s of the hottest key 543 (median 54.2); Reads/s of the hottest key 1049 (median 88.0). **saturation**: Reported queueing, ms 133 (median 22.8); New calls that it throttles, % 16.6 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 39.8 (median 0.64). **waiting for others**: Waiting for other shards or locks, ms 221 (median 82.2); Store: replication and sync, ms 67.1 (median 6.3). |
| storage-361 | 2.1 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 576 (median 54.2); Reads/s of the hottest key 1102 (median 88.0). **fault of a peer or a link**: Leaderships ended by an election or a handover 4.0 (median 0); Retransmission, or no reply, ms 6.7 (median 0.64). **waiting for others**: Waiting for other shards or locks, ms 233 (median 82.2). |
| storage-26 | 1.8 | Waiting for other shards or locks | **slower machine**: Threads runnable without a core, % of the cores 67.9 (median 33.8). **more work**: Writes/s of the hottest key 236 (median 54.2); Reads/s of the hottest key 434 (median 88.0). **saturation**: Reported queueing, ms 67.8 (median 22.8); New calls that it throttles, % 34.0 (median 0). **waiting for others**: Store: replication and sync, ms 37.0 (median 6.3). |
| storage-102 | 1.8 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 349 (median 54.2); Reads/s of the hottest key 682 (median 88.0). **fault of a peer or a link**: Retransmission, or no reply, ms 2.7 (median 0.64). **waiting for others**: Waiting for other shards or locks, ms 292 (median 82.2). |
| storage-285 | 1.3 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 294 (median 54.2); Reads/s of the hottest key 528 (median 88.0). **waiting for others**: Waiting for other shards or locks, ms 243 (median 82.2). |
| storage-72 | 0.93 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 802 (median 54.2); Reads/s of the hottest key 1341 (median 88.0). **waiting for others**: Waiting for other shards or locks, ms 212 (median 82.2). |
| storage-23 | 0.92 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 409 (median 54.2); Reads/s of the hottest key 472 (median 88.0). **waiting for others**: Waiting for other shards or locks, ms 179 (median 82.2). |
| storage-374 | 0.83 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 21.4 (median 7.6). **more work**: Writes/s of the hottest key 592 (median 54.2); Reads/s of the hottest key 987 (median 88.0). **waiting for others**: Waiting for other shards or locks, ms 217 (median 82.2). |

224 more have differences, which the JSON lists.

#### Load processes

84 of 84 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 20.1 | 19.9 | 21.9 | 25.4 | process-46 |
| Computing: GC | 0.66 | 0.59 | 1.0 | 1.4 | process-68 |
| Sending: system time, also of disk calls | 7.7 | 7.6 | 8.6 | 9.4 | process-14 |
| Sending: interrupts | 4.8 | 4.9 | 5.3 | 5.9 | process-46 |
| Other processes, such as a tunnel | 18.6 | 19.4 | 22.3 | 25.9 | process-71 |
| Stolen by the host | 12.3 | 7.9 | 29.2 | 58.9 | process-10 |
| Idle while a thread waits for the disk | 0 | 0 | 0.01 | 0.03 | process-10 |
| Idle otherwise | 35.4 | 38.8 | 46.9 | 52.9 | process-60 |
| Unattributed | 0.31 | 0.28 | 0.44 | 1.5 | process-23 |
| **What a call waits for, ms** |  |  |  |  |  |
| Start delay in the load generator | 3.2 | 1.2 | 6.9 | 28.0 | process-10 |
| Admission and throttle | 20.7 | 20.0 | 23.6 | 34.5 | process-10 |
| Retransmission, or no reply | 4.1 | 3.7 | 5.2 | 11.9 | process-10 |
| Transit: network, relays, receive queues | 193 | 176 | 236 | 379 | process-10 |
| Queueing in the node | 45.2 | 45.3 | 46.5 | 48.2 | process-53 |
| Waiting for other shards or locks | 198 | 199 | 209 | 226 | process-42 |
| Store: replication and sync | 14.5 | 14.4 | 15.5 | 16.0 | process-79 |
| Between rounds: backoff, closure | 1.5 | 1.5 | 2.1 | 4.3 | process-47 |
| Unattributed | 1.2 | 0.48 | 2.9 | 8.4 | process-68 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 37.1 | 37.2 | 46.0 | 48.3 | process-14 |
| CPU time per call, µs | 398 | 394 | 429 | 495 | process-14 |
| Calls/s | 3575 | 3575 | 3592 | 3623 | process-8 |
| Retransmitted TCP segments, % | 0.06 | 0.01 | 0.19 | 0.62 | process-10 |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| process-10 | 2.6 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 58.9 (median 7.9); Start delay in the load generator, ms 28.0 (median 1.2); Transit: network, relays, receive queues, ms 379 (median 176). **fault of a peer or a link**: Retransmission, or no reply, ms 11.9 (median 3.7). |
| process-44 | 2.2 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 46.3 (median 7.9); Start delay in the load generator, ms 24.7 (median 1.2); Transit: network, relays, receive queues, ms 352 (median 176). |
| process-42 | 2.0 | Waiting for other shards or locks | none |
| process-68 | 1.8 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 50.0 (median 7.9); Start delay in the load generator, ms 17.3 (median 1.2). |
| process-47 | 1.6 | Waiting for other shards or locks | none |
| process-46 | 1.5 | Waiting for other shards or locks | **slower machine**: Start delay in the load generator, ms 3.6 (median 1.2). |
| process-76 | 1.5 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 22.3 (median 7.9). |
| process-1 | 1.4 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 18.9 (median 7.9). |
| process-32 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 51.2 (median 7.9); Start delay in the load generator, ms 14.2 (median 1.2). |
| process-49 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 19.8 (median 7.9); Start delay in the load generator, ms 3.8 (median 1.2). |
| process-78 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 32.4 (median 7.9); Start delay in the load generator, ms 6.9 (median 1.2). |
| process-57 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 33.2 (median 7.9); Start delay in the load generator, ms 9.7 (median 1.2). |
| process-14 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 27.1 (median 7.9); Start delay in the load generator, ms 9.5 (median 1.2). |
| process-26 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 22.3 (median 7.9). |
| process-41 | 1.2 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 20.9 (median 7.9). |

13 more have differences, which the JSON lists.

### Phase after: `boards` on 400 storage nodes, from 84 load processes

Offered 150000/s for 15.0 s, and done 149576/s. Failed: 0.035%, 793 overloaded, 1 skipped.

The measured machines have 1220 cores, of which the hosts withheld 171. The processes used 283, or 1891 µs per transaction.

| CPU roofline of `boards`, for | µs per transaction | Highest rate: cores / cost | Without stolen cores | Least time for this work, s | Time / least time | Used CPU / cost |
|---|---|---|---|---|---|---|
| few nodes, whose messages and syncs are shared | 114 | 10658577 | 9167295 | 0.21 | 71.3 | 16.5 |
| 400 nodes, where almost nothing is shared | 1290 | 946014 | 813653 | 2.4 | 6.3 | 1.5 |

| Latency, ms | p50 | p99 | Floor | p50 / floor | How the floor is counted |
|---|---|---|---|---|---|
| Read | 119 | 604 | 8.6 | 13.8 | 2 round trips of 4.305 |
| Commit | 215 | 774 | 17.5 | 12.3 | 4 round trips, and 2 syncs of 0.154 |

Null system on the same machines: commits 44/174, 72/559 and 160/none ms at 30,000, 150,000 and 300,000/s; lost 0, 0 and 1.4%

| Critical path of 8.9% of the calls, mean ms | Read, typical | Read, slowest 1% | Read, failed | Commit, typical | Commit, slowest 1% | Commit, failed |
|---|---|---|---|---|---|---|
| Start delay in the load generator | 0.96 | 5.3 | 6.5 | 0.76 | 4.5 | 7.1 |
| Admission and throttle | 0.12 | 28.1 | 156 | 0.07 | 26.3 | 181 |
| Retransmission, or no reply | 3.6 | 45.7 | 0 | 3.2 | 32.3 | 0 |
| Transit: network, relays, receive queues | 67.0 | 369 | 0 | 115 | 427 | 0 |
| Queueing in the node | 14.5 | 35.3 | 0 | 24.8 | 55.7 | 0 |
| Waiting for other shards or locks | 29.1 | 296 | 0 | 56.8 | 387 | 0 |
| Store: replication and sync | 4.0 | 10.1 | 0 | 14.4 | 29.4 | 0 |
| Between rounds: backoff, closure | 0.02 | 0.19 | 0 | 0.03 | 1.8 | 0 |
| Unattributed | 0.30 | 2.8 | 1.3 | 0.29 | 3.2 | 0.45 |
| **Latency** | 120 | 793 | 164 | 215 | 967 | 188 |
| Rounds | 1.0 | 2.9 | 0 | 2.1 | 3.2 | 0 |
| Sampled calls | 10004 | 1001 | 45 | 9962 | 997 | 33 |

#### Storage nodes

400 of 400 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 16.0 | 16.2 | 18.9 | 24.0 | storage-113 |
| Computing: GC | 0.80 | 0.79 | 1.3 | 3.4 | storage-297 |
| Sending: system time, also of disk calls | 7.6 | 7.6 | 8.0 | 9.0 | storage-332 |
| Sending: interrupts | 6.7 | 6.9 | 8.0 | 8.8 | storage-42 |
| Other processes, such as a tunnel | 27.7 | 29.3 | 34.0 | 36.9 | storage-299 |
| Stolen by the host | 13.1 | 8.1 | 32.5 | 65.9 | storage-164 |
| Idle while a thread waits for the disk | 1.2 | 1.2 | 1.8 | 3.5 | storage-177 |
| Idle otherwise | 26.8 | 27.6 | 31.4 | 44.7 | storage-393 |
| Unattributed | 0.07 | 0.05 | 0.34 | 1.9 | storage-70 |
| **What a round on a critical path waits for, ms** |  |  |  |  |  |
| Retransmission, or no reply | 3.1 | 0.45 | 7.2 | 57.1 | storage-177 |
| Transit: network, relays, receive queues | 61.9 | 60.5 | 74.4 | 97.7 | storage-297 |
| Queueing in the node | 11.8 | 9.5 | 20.6 | 43.9 | storage-135 |
| Waiting for other shards or locks | 29.4 | 24.5 | 51.6 | 116 | storage-43 |
| Store: replication and sync | 5.5 | 4.9 | 7.8 | 18.9 | storage-135 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 30.9 | 29.2 | 40.6 | 68.4 | storage-164 |
| Event loop busy, % of the time | 68.3 | 69.3 | 74.9 | 91.7 | storage-265 |
| Wait of a task for the event loop, ms | 0.90 | 0.80 | 1.4 | 3.2 | storage-61 |
| Log sync in progress, % of the time | 65.8 | 67.3 | 71.8 | 78.1 | storage-374 |
| Duration of a log sync, ms | 2.4 | 2.1 | 3.7 | 10.4 | storage-164 |
| Shortest round trip before the load, ms | 5.3 | 4.3 | 9.7 | 17.8 | storage-213 |
| Reported queueing, ms | 12.5 | 11.2 | 21.2 | 85.5 | storage-30 |
| New calls that it throttles, % | 0.08 | 0 | 0 | 20.5 | storage-193 |
| Requests in progress | 56.8 | 49.0 | 96.8 | 382 | storage-43 |
| CPU time per frame, µs | 51.1 | 41.8 | 63.7 | 587 | storage-332 |
| Requests/s | 2471 | 2419 | 3417 | 6113 | storage-90 |
| Received frames/s | 11649 | 11936 | 15289 | 20044 | storage-191 |
| Relayed requests/s | 3556 | 3598 | 5583 | 7953 | storage-191 |
| Shards led | 5.0 | 5.0 | 7.0 | 13.2 | storage-90 |
| Writes/s of the hottest key | 59.0 | 0 | 129 | 2743 | storage-43 |
| Reads/s of the hottest key | 82.4 | 0 | 245 | 1864 | storage-379 |
| Restarts | 0 | 0 | 0 | 0 |  |
| Stalls of 500 ms or more, s in all | 0 | 0 | 0 | 0 |  |
| Unanswered polls | 0 | 0 | 0 | 0 |  |
| Slowest answer to a poll, ms | 238 | 246 | 277 | 368 | storage-164 |
| Leaderships ended by an election or a handover | 0.46 | 0 | 1.0 | 6.0 | storage-29 |
| Retransmitted TCP segments, % | 0.03 | 0.02 | 0.05 | 0.29 | storage-289 |
| Dropped frames/s | 0 | 0 | 0 | 0.07 | storage-394 |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| storage-85 | 3.0 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 392 (median 0); Reads/s of the hottest key 584 (median 0). **fault of a peer or a link**: Leaderships ended by an election or a handover 5.0 (median 0); Retransmission, or no reply, ms 6.8 (median 0.45). **waiting for others**: Waiting for other shards or locks, ms 73.9 (median 24.5). |
| storage-43 | 2.8 | Waiting for other shards or locks | **more work**: Requests/s 5073 (median 2419); Writes/s of the hottest key 2743 (median 0); Reads/s of the hottest key 118 (median 0). **waiting for others**: Waiting for other shards or locks, ms 116 (median 24.5). |
| storage-301 | 2.5 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 88.7 (median 0); Reads/s of the hottest key 371 (median 0). **waiting for others**: Waiting for other shards or locks, ms 95.7 (median 24.5). |
| storage-143 | 2.4 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 81.5 (median 0); Reads/s of the hottest key 398 (median 0). **waiting for others**: Waiting for other shards or locks, ms 99.6 (median 24.5). |
| storage-155 | 2.3 | Waiting for other shards or locks | **more work**: Reads/s of the hottest key 350 (median 0). **waiting for others**: Waiting for other shards or locks, ms 89.8 (median 24.5). |
| storage-374 | 1.9 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 37.8 (median 8.1). **more work**: Writes/s of the hottest key 284 (median 0); Reads/s of the hottest key 411 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 2.7 (median 0.45). **waiting for others**: Waiting for other shards or locks, ms 56.4 (median 24.5); Store: replication and sync, ms 11.4 (median 4.9). |
| storage-297 | 1.9 | Transit: network, relays, receive queues | **more work**: Requests/s 3693 (median 2419); Shards led 8.0 (median 5.0). |
| storage-398 | 1.8 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 25.8 (median 8.1). **more work**: Writes/s of the hottest key 155 (median 0); Reads/s of the hottest key 203 (median 0). **saturation**: New calls that it throttles, % 9.8 (median 0). **fault of a peer or a link**: Leaderships ended by an election or a handover 3.0 (median 0); Retransmission, or no reply, ms 7.1 (median 0.45). **waiting for others**: Store: replication and sync, ms 11.4 (median 4.9). |
| storage-1 | 1.8 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 32.3 (median 8.1). **more work**: Requests/s 3974 (median 2419); Shards led 8.5 (median 5.0). **fault of a peer or a link**: Leaderships ended by an election or a handover 4.0 (median 0); Retransmission, or no reply, ms 10.8 (median 0.45). **waiting for others**: Store: replication and sync, ms 13.9 (median 4.9). |
| storage-293 | 1.4 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 20.6 (median 8.1). **more work**: Writes/s of the hottest key 536 (median 0); Reads/s of the hottest key 851 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 4.4 (median 0.45). **waiting for others**: Waiting for other shards or locks, ms 59.5 (median 24.5). |
| storage-135 | 1.1 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 27.4 (median 8.1). **more work**: Writes/s of the hottest key 86.8 (median 0); Reads/s of the hottest key 96.0 (median 0). **waiting for others**: Store: replication and sync, ms 18.9 (median 4.9). |
| storage-113 | 1.1 | Transit: network, relays, receive queues | **more work**: Requests/s 5415 (median 2419); Shards led 12.0 (median 5.0). |
| storage-59 | 0.92 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 42.1 (median 8.1). **more work**: Writes/s of the hottest key 148 (median 0); Reads/s of the hottest key 170 (median 0). **fault of a peer or a link**: Leaderships ended by an election or a handover 4.0 (median 0); Retransmission, or no reply, ms 16.1 (median 0.45). **waiting for others**: Store: replication and sync, ms 11.4 (median 4.9). |
| storage-241 | 0.91 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 33.7 (median 8.1). **more work**: Writes/s of the hottest key 590 (median 0); Reads/s of the hottest key 829 (median 0). **waiting for others**: Store: replication and sync, ms 9.9 (median 4.9). |
| storage-72 | 0.88 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 346 (median 0); Reads/s of the hottest key 582 (median 0). **waiting for others**: Waiting for other shards or locks, ms 58.3 (median 24.5). |

250 more have differences, which the JSON lists.

#### Load processes

84 of 84 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 13.7 | 13.6 | 14.9 | 17.0 | process-45 |
| Computing: GC | 0.46 | 0.40 | 0.62 | 1.8 | process-30 |
| Sending: system time, also of disk calls | 6.8 | 6.8 | 7.3 | 8.0 | process-45 |
| Sending: interrupts | 4.6 | 4.6 | 5.1 | 5.3 | process-42 |
| Other processes, such as a tunnel | 16.6 | 17.1 | 19.9 | 22.9 | process-0 |
| Stolen by the host | 15.6 | 11.9 | 34.1 | 55.8 | process-30 |
| Idle while a thread waits for the disk | 0 | 0 | 0 | 0 |  |
| Idle otherwise | 42.1 | 44.2 | 52.7 | 60.7 | process-82 |
| Unattributed | 0.17 | 0.13 | 0.30 | 1.2 | process-30 |
| **What a call waits for, ms** |  |  |  |  |  |
| Start delay in the load generator | 1.1 | 0.56 | 2.0 | 11.7 | process-30 |
| Admission and throttle | 0.84 | 0.20 | 0.67 | 33.6 | process-30 |
| Retransmission, or no reply | 4.3 | 3.7 | 5.1 | 16.5 | process-30 |
| Transit: network, relays, receive queues | 107 | 96.8 | 120 | 272 | process-30 |
| Queueing in the node | 21.5 | 21.5 | 22.2 | 23.0 | process-2 |
| Waiting for other shards or locks | 52.9 | 53.6 | 55.8 | 58.0 | process-72 |
| Store: replication and sync | 9.7 | 9.7 | 10.1 | 10.3 | process-44 |
| Between rounds: backoff, closure | 0.07 | 0.04 | 0.11 | 0.71 | process-30 |
| Unattributed | 0.40 | 0.19 | 0.66 | 3.7 | process-30 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 24.7 | 24.2 | 35.7 | 42.6 | process-10 |
| CPU time per call, µs | 587 | 582 | 622 | 716 | process-45 |
| Calls/s | 1784 | 1785 | 1801 | 1806 | process-66 |
| Retransmitted TCP segments, % | 0.05 | 0.01 | 0.09 | 0.88 | process-30 |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| process-30 | 16.8 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 55.8 (median 11.9); Start delay in the load generator, ms 11.7 (median 0.56); Transit: network, relays, receive queues, ms 272 (median 96.8). **fault of a peer or a link**: Retransmission, or no reply, ms 16.5 (median 3.7). **waiting for others**: Admission and throttle, ms 33.6 (median 0.20). |
| process-44 | 9.4 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 54.8 (median 11.9); Start delay in the load generator, ms 8.0 (median 0.56); Transit: network, relays, receive queues, ms 249 (median 96.8). **fault of a peer or a link**: Retransmission, or no reply, ms 15.1 (median 3.7). **waiting for others**: Admission and throttle, ms 9.2 (median 0.20). |
| process-61 | 7.7 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 39.9 (median 11.9); Start delay in the load generator, ms 3.8 (median 0.56). **waiting for others**: Admission and throttle, ms 3.2 (median 0.20). |
| process-10 | 2.6 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 54.0 (median 11.9); Start delay in the load generator, ms 7.4 (median 0.56). **waiting for others**: Admission and throttle, ms 3.5 (median 0.20). |
| process-45 | 2.2 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 34.1 (median 11.9); Start delay in the load generator, ms 4.0 (median 0.56). **waiting for others**: Admission and throttle, ms 3.0 (median 0.20). |
| process-21 | 1.4 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 24.1 (median 11.9). |
| process-20 | 1.2 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 27.8 (median 11.9). |
| process-66 | 1.2 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 35.4 (median 11.9). |
| process-62 | 1.2 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 38.4 (median 11.9); Start delay in the load generator, ms 3.1 (median 0.56). |
| process-4 | 1.1 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 24.4 (median 11.9). |
| process-6 | 1.0 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 38.4 (median 11.9); Start delay in the load generator, ms 2.6 (median 0.56). |
| process-19 | 0.96 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 25.6 (median 11.9). |
| process-48 | 0.89 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 28.2 (median 11.9). |
| process-81 | 0.87 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 25.9 (median 11.9). |
| process-63 | 0.83 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 24.5 (median 11.9). |

6 more have differences, which the JSON lists.

## Time accounting

The job took 573 s. 134676537 transactions were checked, with no violation.

| Step: seconds from its start until the load processes had finished | Finished | 50% | 90% | Last | Long tail | Last process |
|---|---|---|---|---|---|---|
| start | 84 of 84 | 0.96 | 1.2 | 2.1 | 0.84 | process-44 |
| warm-up of phase warm | 84 of 84 | 5.3 | 5.6 | 6.6 | 1.0 | process-44 |
| load of phase warm | 84 of 84 | 3.0 | 3.0 | 3.0 | 0.03 | process-52 |
| drain of phase warm | 84 of 84 | 0.65 | 0.83 | 1.4 | 0.58 | process-83 |
| warm-up of phase five | 84 of 84 | 8.7 | 9.4 | 10.0 | 0.59 | process-28 |
| load of phase five | 84 of 84 | 300 | 300 | 300 | 0.03 | process-0 |
| drain of phase five | 84 of 84 | 4.7 | 5.0 | 5.2 | 0.17 | process-31 |
| warm-up of phase over | 84 of 84 | 9.5 | 9.9 | 10.0 | 0.10 | process-72 |
| load of phase over | 84 of 84 | 20.0 | 20.0 | 20.1 | 0.05 | process-78 |
| drain of phase over | 84 of 84 | 2.8 | 3.4 | 3.6 | 0.14 | process-39 |
| warm-up of phase recover | 84 of 84 | 9.0 | 9.6 | 10.0 | 0.40 | process-60 |
| load of phase recover | 84 of 84 | 12.0 | 12.0 | 12.0 | 0.04 | process-11 |
| drain of phase recover | 84 of 84 | 5.0 | 6.0 | 6.4 | 0.32 | process-37 |
| warm-up of phase commits | 84 of 84 | 9.9 | 10.0 | 10.0 | 0.02 | process-5 |
| load of phase commits | 84 of 84 | 10.0 | 10.0 | 10.0 | 0.01 | process-14 |
| drain of phase commits | 84 of 84 | 3.2 | 3.8 | 3.8 | 0.08 | process-45 |
| warm-up of phase cut | 84 of 84 | 9.9 | 10.0 | 10.0 | 0.02 | process-0 |
| load of phase cut | 84 of 84 | 16.0 | 16.0 | 16.0 | 0.04 | process-5 |
| drain of phase cut | 84 of 84 | 1.0 | 1.3 | 1.8 | 0.54 | process-46 |
| warm-up of phase zone | 84 of 84 | 5.9 | 6.5 | 9.2 | 2.8 | process-29 |
| load of phase zone | 84 of 84 | 30.0 | 30.0 | 30.0 | 0.03 | process-61 |
| drain of phase zone | 84 of 84 | 4.5 | 4.9 | 5.2 | 0.39 | process-28 |
| settlement | 84 of 84 | 0.02 | 1.7 | 2.2 | 0.51 | process-58 |
| read-back | 84 of 84 | 0.38 | 0.40 | 0.60 | 0.19 | process-7 |
| check, which all processes end together | 1 of 1 | 105 | 105 | 105 | 0 | process-0 |

### Phase five: `boards` on 400 storage nodes, from 84 load processes

Offered 300000/s for 300 s, and done 290505/s. Failed: 3.065%, 51779 conflict, 2520120 overloaded, 100084 skipped, 73230 unavailable, 10851 unknown.

The measured machines have 1220 cores, of which the hosts withheld 161. The processes used 341, or 1174 µs per transaction.

| CPU roofline of `boards`, for | µs per transaction | Highest rate: cores / cost | Without stolen cores | Least time for this work, s | Time / least time | Used CPU / cost |
|---|---|---|---|---|---|---|
| few nodes, whose messages and syncs are shared | 114 | 10677148 | 9269719 | 8.2 | 36.8 | 10.3 |
| 400 nodes, where almost nothing is shared | 1288 | 947463 | 822571 | 92.0 | 3.3 | 0.91 |

| Latency, ms | p50 | p99 | Floor | p50 / floor | How the floor is counted |
|---|---|---|---|---|---|
| Read | 297 | 1789 | 3.0 | 98.3 | 2 round trips of 1.513 |
| Commit | 372 | 1621 | 6.3 | 58.7 | 4 round trips, and 2 syncs of 0.149 |

Null system on the same machines: not measured

| Critical path of 0.22% of the calls, mean ms | Read, typical | Read, slowest 1% | Read, failed | Commit, typical | Commit, slowest 1% | Commit, failed |
|---|---|---|---|---|---|---|
| Start delay in the load generator | 2.7 | 3.3 | 7.9 | 1.7 | 2.7 | 6.8 |
| Admission and throttle | 1.0 | 46.8 | 21.1 | 0.21 | 51.7 | 22.2 |
| Retransmission, or no reply | 2.5 | 97.5 | 10.5 | 1.9 | 40.7 | 19.2 |
| Transit: network, relays, receive queues | 128 | 598 | 21.4 | 199 | 429 | 40.2 |
| Queueing in the node | 32.0 | 80.6 | 1.3 | 54.3 | 156 | 15.9 |
| Waiting for other shards or locks | 127 | 1876 | 56.3 | 92.7 | 1740 | 298 |
| Store: replication and sync | 5.5 | 27.3 | 1.0 | 21.4 | 58.8 | 3.9 |
| Between rounds: backoff, closure | 0.06 | 0.16 | 0.03 | 0.06 | 238 | 45.6 |
| Unattributed | 1.1 | 1.8 | 0.68 | 0.72 | 1.4 | 84.5 |
| **Latency** | 300 | 2731 | 120 | 372 | 2718 | 536 |
| Rounds | 1.2 | 3.0 | 0.06 | 2.0 | 3.6 | 0.42 |
| Sampled calls | 9682 | 969 | 2769 | 9644 | 965 | 3127 |

#### Storage nodes

400 of 400 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 19.3 | 19.5 | 22.8 | 31.0 | storage-379 |
| Computing: GC | 1.5 | 1.5 | 1.9 | 3.1 | storage-113 |
| Sending: system time, also of disk calls | 7.4 | 7.4 | 7.7 | 8.2 | storage-186 |
| Sending: interrupts | 6.2 | 6.4 | 7.0 | 7.5 | storage-133 |
| Other processes, such as a tunnel | 27.2 | 28.4 | 32.6 | 35.3 | storage-346 |
| Stolen by the host | 13.5 | 10.9 | 26.9 | 59.5 | storage-196 |
| Idle while a thread waits for the disk | 0.85 | 0.83 | 1.1 | 3.0 | storage-243 |
| Idle otherwise | 24.0 | 24.0 | 28.2 | 42.5 | storage-115 |
| Unattributed | 0.06 | 0.08 | 0.22 | 0.86 | storage-70 |
| **What a round on a critical path waits for, ms** |  |  |  |  |  |
| Retransmission, or no reply | 2.8 | 1.9 | 6.2 | 26.2 | storage-72 |
| Transit: network, relays, receive queues | 106 | 104 | 125 | 159 | storage-74 |
| Queueing in the node | 25.2 | 22.7 | 38.6 | 81.7 | storage-387 |
| Waiting for other shards or locks | 82.5 | 71.4 | 135 | 519 | storage-143 |
| Store: replication and sync | 8.3 | 7.1 | 12.7 | 32.0 | storage-297 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 36.1 | 34.5 | 47.2 | 77.5 | storage-225 |
| Event loop busy, % of the time | 79.6 | 80.7 | 88.2 | 106 | storage-225 |
| Wait of a task for the event loop, ms | 2.3 | 2.2 | 3.2 | 5.7 | storage-225 |
| Log sync in progress, % of the time | 61.6 | 62.4 | 67.1 | 72.8 | storage-265 |
| Duration of a log sync, ms | 4.1 | 3.9 | 5.4 | 10.3 | storage-387 |
| Shortest round trip before the load, ms | 1.6 | 1.5 | 2.3 | 4.7 | storage-187 |
| Reported queueing, ms | 26.3 | 25.0 | 37.2 | 94.1 | storage-254 |
| New calls that it throttles, % | 1.00 | 0 | 2.7 | 29.4 | storage-254 |
| Requests in progress | 357 | 315 | 536 | 1809 | storage-379 |
| CPU time per frame, µs | 26.3 | 23.8 | 35.1 | 195 | storage-332 |
| Requests/s | 5289 | 5349 | 7066 | 12398 | storage-326 |
| Received frames/s | 23599 | 24178 | 30937 | 39345 | storage-83 |
| Relayed requests/s | 7556 | 7638 | 11384 | 16408 | storage-83 |
| Shards led | 5.0 | 5.0 | 6.7 | 12.0 | storage-326 |
| Writes/s of the hottest key | 134 | 55.9 | 252 | 4923 | storage-43 |
| Reads/s of the hottest key | 217 | 92.0 | 494 | 4099 | storage-188 |
| Restarts | 0 | 0 | 0 | 0 |  |
| Stalls of 500 ms or more, s in all | 0.01 | 0 | 0 | 1.1 | storage-341 |
| Unanswered polls | 0 | 0 | 0 | 0 |  |
| Slowest answer to a poll, ms | 421 | 416 | 476 | 907 | storage-10 |
| Leaderships ended by an election or a handover | 8.0 | 8.0 | 15.0 | 24.0 | storage-341 |
| Retransmitted TCP segments, % | 0.02 | 0.02 | 0.05 | 0.23 | storage-223 |
| Dropped frames/s | 0 | 0 | 0 | 0 | storage-111 |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| storage-143 | 6.2 | Waiting for other shards or locks | **more work**: Reads/s of the hottest key 599 (median 92.0). **waiting for others**: Waiting for other shards or locks, ms 519 (median 71.4). |
| storage-155 | 5.7 | Waiting for other shards or locks | **more work**: Requests/s 8169 (median 5349); Writes/s of the hottest key 184 (median 55.9); Reads/s of the hottest key 557 (median 92.0). **waiting for others**: Waiting for other shards or locks, ms 269 (median 71.4). |
| storage-301 | 5.5 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 180 (median 55.9); Reads/s of the hottest key 604 (median 92.0). **waiting for others**: Waiting for other shards or locks, ms 390 (median 71.4). |
| storage-379 | 3.9 | Waiting for other shards or locks | **slower machine**: CPU time per frame, µs 40.6 (median 23.8). **more work**: Writes/s of the hottest key 2130 (median 55.9); Reads/s of the hottest key 3232 (median 92.0). **saturation**: Reported queueing, ms 76.2 (median 25.0); New calls that it throttles, % 15.8 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 14.2 (median 1.9). **waiting for others**: Store: replication and sync, ms 28.4 (median 7.1). |
| storage-85 | 3.9 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 791 (median 55.9); Reads/s of the hottest key 1378 (median 92.0). **waiting for others**: Waiting for other shards or locks, ms 283 (median 71.4). |
| storage-263 | 2.1 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 1645 (median 55.9); Reads/s of the hottest key 2850 (median 92.0). **waiting for others**: Waiting for other shards or locks, ms 185 (median 71.4). |
| storage-232 | 1.8 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 708 (median 55.9); Reads/s of the hottest key 1247 (median 92.0). **waiting for others**: Waiting for other shards or locks, ms 187 (median 71.4). |
| storage-241 | 1.5 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 1180 (median 55.9); Reads/s of the hottest key 1991 (median 92.0). **waiting for others**: Waiting for other shards or locks, ms 181 (median 71.4). |
| storage-296 | 1.3 | Waiting for other shards or locks | **fault**: Stalls of 500 ms or more, s in all 0.53 (median 0); Retransmission, or no reply, ms 8.4 (median 1.9). **more work**: Writes/s of the hottest key 563 (median 55.9); Reads/s of the hottest key 887 (median 92.0). **waiting for others**: Waiting for other shards or locks, ms 151 (median 71.4). |
| storage-72 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 27.1 (median 10.9). **more work**: Writes/s of the hottest key 333 (median 55.9); Reads/s of the hottest key 570 (median 92.0). **saturation**: New calls that it throttles, % 7.4 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 26.2 (median 1.9). **waiting for others**: Waiting for other shards or locks, ms 155 (median 71.4); Store: replication and sync, ms 17.3 (median 7.1). |
| storage-188 | 1.2 | Waiting for other shards or locks | **more work**: Requests/s 9335 (median 5349); Writes/s of the hottest key 2207 (median 55.9); Reads/s of the hottest key 4099 (median 92.0). |
| storage-69 | 1.2 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 2066 (median 55.9); Reads/s of the hottest key 3595 (median 92.0). **waiting for others**: Waiting for other shards or locks, ms 171 (median 71.4). |
| storage-374 | 1.1 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 539 (median 55.9); Reads/s of the hottest key 904 (median 92.0). **waiting for others**: Waiting for other shards or locks, ms 188 (median 71.4). |
| storage-293 | 1.0 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 26.6 (median 10.9). **more work**: Writes/s of the hottest key 1075 (median 55.9); Reads/s of the hottest key 1687 (median 92.0). **waiting for others**: Waiting for other shards or locks, ms 159 (median 71.4). |
| storage-234 | 0.84 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 650 (median 55.9); Reads/s of the hottest key 1078 (median 92.0). **waiting for others**: Waiting for other shards or locks, ms 181 (median 71.4). |

153 more have differences, which the JSON lists.

#### Load processes

84 of 84 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 19.9 | 19.6 | 21.3 | 25.1 | process-45 |
| Computing: GC | 0.56 | 0.54 | 0.74 | 0.97 | process-45 |
| Sending: system time, also of disk calls | 7.1 | 7.1 | 7.7 | 8.3 | process-45 |
| Sending: interrupts | 4.8 | 4.8 | 5.2 | 5.6 | process-14 |
| Other processes, such as a tunnel | 18.6 | 18.8 | 21.4 | 23.6 | process-0 |
| Stolen by the host | 12.5 | 11.5 | 23.9 | 43.8 | process-44 |
| Idle while a thread waits for the disk | 0 | 0 | 0 | 0.01 | process-55 |
| Idle otherwise | 36.3 | 37.0 | 44.9 | 51.9 | process-38 |
| Unattributed | 0.29 | 0.28 | 0.37 | 0.87 | process-23 |
| **What a call waits for, ms** |  |  |  |  |  |
| Start delay in the load generator | 2.4 | 1.5 | 5.2 | 9.3 | process-44 |
| Admission and throttle | 5.6 | 5.6 | 7.2 | 11.5 | process-10 |
| Retransmission, or no reply | 4.3 | 4.2 | 5.6 | 8.4 | process-44 |
| Transit: network, relays, receive queues | 185 | 178 | 211 | 277 | process-44 |
| Queueing in the node | 43.9 | 44.0 | 45.5 | 46.5 | process-63 |
| Waiting for other shards or locks | 157 | 157 | 166 | 170 | process-57 |
| Store: replication and sync | 14.5 | 14.5 | 15.2 | 16.1 | process-80 |
| Between rounds: backoff, closure | 2.0 | 1.9 | 3.3 | 6.7 | process-51 |
| Unattributed | 2.2 | 2.1 | 4.3 | 5.7 | process-6 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 36.4 | 37.1 | 42.7 | 48.6 | process-45 |
| CPU time per call, µs | 386 | 383 | 411 | 482 | process-45 |
| Calls/s | 3568 | 3568 | 3573 | 3578 | process-73 |
| Retransmitted TCP segments, % | 0.05 | 0.03 | 0.15 | 0.33 | process-45 |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| process-51 | 1.9 | Waiting for other shards or locks | none |
| process-10 | 1.8 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 26.6 (median 11.5); Start delay in the load generator, ms 7.5 (median 1.5). **waiting for others**: Admission and throttle, ms 11.5 (median 5.6). |
| process-62 | 1.8 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 30.5 (median 11.5); Start delay in the load generator, ms 5.2 (median 1.5). |
| process-18 | 1.6 | Waiting for other shards or locks | none |
| process-46 | 1.6 | Waiting for other shards or locks | **slower machine**: Start delay in the load generator, ms 4.7 (median 1.5). |
| process-44 | 1.5 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 43.8 (median 11.5); Start delay in the load generator, ms 9.3 (median 1.5). |
| process-30 | 1.5 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 25.5 (median 11.5); Start delay in the load generator, ms 6.5 (median 1.5). |
| process-7 | 1.4 | Waiting for other shards or locks | **slower machine**: Start delay in the load generator, ms 6.4 (median 1.5). |
| process-12 | 1.4 | Waiting for other shards or locks | **slower machine**: Start delay in the load generator, ms 5.2 (median 1.5). |
| process-21 | 1.4 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 27.1 (median 11.5); Start delay in the load generator, ms 8.1 (median 1.5). |
| process-72 | 1.4 | Waiting for other shards or locks | **slower machine**: Start delay in the load generator, ms 4.4 (median 1.5). |
| process-78 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 31.5 (median 11.5); Start delay in the load generator, ms 8.8 (median 1.5). |
| process-81 | 1.3 | Waiting for other shards or locks | **slower machine**: Start delay in the load generator, ms 3.9 (median 1.5). |
| process-6 | 1.2 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 34.5 (median 11.5); Start delay in the load generator, ms 6.1 (median 1.5). |
| process-9 | 1.2 | Waiting for other shards or locks | **slower machine**: Start delay in the load generator, ms 4.3 (median 1.5). |

5 more have differences, which the JSON lists.

### Phase over: `boards` on 400 storage nodes, from 84 load processes

Offered 600000/s for 20.0 s, and done 455694/s. Failed: 24.056%, 70 conflict, 2859705 overloaded, 22212 skipped, 1477 unavailable, 49 unknown.

The measured machines have 1220 cores, of which the hosts withheld 140. The processes used 405, or 889 µs per transaction.

| CPU roofline of `boards`, for | µs per transaction | Highest rate: cores / cost | Without stolen cores | Least time for this work, s | Time / least time | Used CPU / cost |
|---|---|---|---|---|---|---|
| few nodes, whose messages and syncs are shared | 114 | 10705088 | 9474705 | 0.85 | 23.5 | 7.8 |
| 400 nodes, where almost nothing is shared | 1285 | 949641 | 840495 | 9.6 | 2.1 | 0.69 |

| Latency, ms | p50 | p99 | Floor | p50 / floor | How the floor is counted |
|---|---|---|---|---|---|
| Read | 522 | 2484 | 3.0 | 173 | 2 round trips of 1.513 |
| Commit | 543 | 1539 | 6.3 | 85.6 | 4 round trips, and 2 syncs of 0.148 |

Null system on the same machines: not measured

| Critical path of 1.7% of the calls, mean ms | Read, typical | Read, slowest 1% | Read, failed | Commit, typical | Commit, slowest 1% | Commit, failed |
|---|---|---|---|---|---|---|
| Start delay in the load generator | 4.4 | 4.8 | 5.6 | 3.2 | 4.1 | 5.8 |
| Admission and throttle | 0.06 | 0.01 | 0.02 | 0.01 | 0.02 | 0.02 |
| Retransmission, or no reply | 2.8 | 118 | 1.3 | 2.2 | 70.2 | 2.9 |
| Transit: network, relays, receive queues | 199 | 824 | 2.0 | 280 | 603 | 7.0 |
| Queueing in the node | 60.8 | 174 | 0.43 | 95.2 | 233 | 2.0 |
| Waiting for other shards or locks | 250 | 1955 | 4.4 | 129 | 851 | 21.8 |
| Store: replication and sync | 9.3 | 36.6 | 0.09 | 31.0 | 147 | 0.75 |
| Between rounds: backoff, closure | 0.12 | 0.26 | 0.01 | 0.15 | 77.5 | 0.15 |
| Unattributed | 1.7 | 1.4 | 0.30 | 1.4 | 2.1 | 0.30 |
| **Latency** | 529 | 3115 | 14.1 | 543 | 1987 | 40.7 |
| Rounds | 1.4 | 4.4 | 0.01 | 2.1 | 3.2 | 0.08 |
| Sampled calls | 7629 | 763 | 23945 | 7544 | 755 | 24054 |

#### Storage nodes

400 of 400 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 21.8 | 22.0 | 25.6 | 38.3 | storage-43 |
| Computing: GC | 2.3 | 2.3 | 3.3 | 6.0 | storage-319 |
| Sending: system time, also of disk calls | 7.8 | 7.8 | 8.6 | 10.1 | storage-265 |
| Sending: interrupts | 6.2 | 6.3 | 7.0 | 8.8 | storage-225 |
| Other processes, such as a tunnel | 27.9 | 30.0 | 33.0 | 36.2 | storage-42 |
| Stolen by the host | 11.8 | 8.1 | 26.2 | 70.4 | storage-111 |
| Idle while a thread waits for the disk | 0.56 | 0.51 | 0.85 | 1.6 | storage-51 |
| Idle otherwise | 21.6 | 21.8 | 27.6 | 41.3 | storage-93 |
| Unattributed | 0.11 | 0.06 | 0.58 | 1.7 | storage-350 |
| **What a round on a critical path waits for, ms** |  |  |  |  |  |
| Retransmission, or no reply | 3.1 | 0.81 | 8.1 | 140 | storage-223 |
| Transit: network, relays, receive queues | 142 | 136 | 182 | 252 | storage-155 |
| Queueing in the node | 42.8 | 37.1 | 69.8 | 176 | storage-264 |
| Waiting for other shards or locks | 128 | 119 | 203 | 297 | storage-263 |
| Store: replication and sync | 12.1 | 8.7 | 21.8 | 86.4 | storage-223 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 48.3 | 42.9 | 77.1 | 118 | storage-379 |
| Event loop busy, % of the time | 93.1 | 94.2 | 107 | 125 | storage-206 |
| Wait of a task for the event loop, ms | 4.2 | 4.0 | 6.7 | 10.8 | storage-225 |
| Log sync in progress, % of the time | 61.4 | 62.8 | 69.2 | 76.1 | storage-281 |
| Duration of a log sync, ms | 6.1 | 5.7 | 9.3 | 17.1 | storage-306 |
| Shortest round trip before the load, ms | 1.6 | 1.5 | 2.3 | 4.7 | storage-187 |
| Reported queueing, ms | 47.1 | 39.5 | 78.5 | 245 | storage-387 |
| New calls that it throttles, % | 7.2 | 0 | 29.5 | 92.2 | storage-297 |
| Requests in progress | 861 | 780 | 1366 | 2775 | storage-166 |
| CPU time per frame, µs | 20.7 | 17.6 | 29.9 | 166 | storage-332 |
| Requests/s | 8207 | 8187 | 11135 | 19257 | storage-321 |
| Received frames/s | 35829 | 36661 | 47440 | 64488 | storage-371 |
| Relayed requests/s | 11521 | 11781 | 17269 | 27857 | storage-371 |
| Shards led | 5.0 | 5.0 | 6.5 | 12.0 | storage-321 |
| Writes/s of the hottest key | 187 | 89.7 | 385 | 7690 | storage-43 |
| Reads/s of the hottest key | 377 | 184 | 902 | 3824 | storage-188 |
| Restarts | 0 | 0 | 0 | 0 |  |
| Stalls of 500 ms or more, s in all | 0 | 0 | 0 | 0.77 | storage-74 |
| Unanswered polls | 0 | 0 | 0 | 0 |  |
| Slowest answer to a poll, ms | 347 | 311 | 478 | 966 | storage-59 |
| Leaderships ended by an election or a handover | 0.58 | 0 | 2.0 | 7.0 | storage-396 |
| Retransmitted TCP segments, % | 0.03 | 0.01 | 0.06 | 0.41 | storage-164 |
| Dropped frames/s | 0 | 0 | 0 | 0 |  |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| storage-155 | 4.2 | Waiting for other shards or locks | **more work**: Reads/s of the hottest key 794 (median 184). **saturation**: Reported queueing, ms 128 (median 39.5); New calls that it throttles, % 21.3 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 15.9 (median 0.81). **waiting for others**: Store: replication and sync, ms 36.5 (median 8.7). |
| storage-143 | 2.3 | Waiting for other shards or locks | **more work**: Reads/s of the hottest key 872 (median 184). **fault of a peer or a link**: Leaderships ended by an election or a handover 4.0 (median 0); Retransmission, or no reply, ms 4.8 (median 0.81). |
| storage-113 | 2.1 | Queueing in the node | **saturation**: New calls that it throttles, % 5.7 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 17.4 (median 0.81). **waiting for others**: Store: replication and sync, ms 71.2 (median 8.7). |
| storage-288 | 1.9 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 37.1 (median 8.1). **saturation**: New calls that it throttles, % 17.6 (median 0). **fault of a peer or a link**: Leaderships ended by an election or a handover 5.0 (median 0); Retransmission, or no reply, ms 28.1 (median 0.81). **waiting for others**: Store: replication and sync, ms 37.6 (median 8.7). |
| storage-74 | 1.7 | Transit: network, relays, receive queues | **fault**: Stalls of 500 ms or more, s in all 0.77 (median 0); Retransmission, or no reply, ms 4.0 (median 0.81). **slower machine**: Threads runnable without a core, % of the cores 96.1 (median 42.9). **saturation**: New calls that it throttles, % 34.4 (median 0). **waiting for others**: Store: replication and sync, ms 66.0 (median 8.7). |
| storage-301 | 1.6 | Waiting for other shards or locks | **more work**: Reads/s of the hottest key 928 (median 184). |
| storage-357 | 1.6 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 456 (median 89.7); Reads/s of the hottest key 878 (median 184). **saturation**: New calls that it throttles, % 39.2 (median 0). |
| storage-85 | 1.5 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 1108 (median 89.7); Reads/s of the hottest key 2524 (median 184). **waiting for others**: Waiting for other shards or locks, ms 245 (median 119). |
| storage-350 | 1.3 | Waiting for other shards or locks | **slower machine**: Threads runnable without a core, % of the cores 89.2 (median 42.9). **more work**: Writes/s of the hottest key 300 (median 89.7). **saturation**: Reported queueing, ms 139 (median 39.5); New calls that it throttles, % 69.0 (median 0). **waiting for others**: Store: replication and sync, ms 18.5 (median 8.7). |
| storage-361 | 1.2 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 990 (median 89.7); Reads/s of the hottest key 1878 (median 184). **saturation**: New calls that it throttles, % 20.9 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 3.6 (median 0.81). **waiting for others**: Waiting for other shards or locks, ms 294 (median 119). |
| storage-159 | 1.1 | Waiting for other shards or locks | **more work**: Requests/s 13164 (median 8187); Shards led 8.0 (median 5.0). **saturation**: New calls that it throttles, % 26.3 (median 0). |
| storage-59 | 1.1 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 46.7 (median 8.1); Threads runnable without a core, % of the cores 101 (median 42.9). **saturation**: Reported queueing, ms 159 (median 39.5); New calls that it throttles, % 62.0 (median 0). **waiting for others**: Store: replication and sync, ms 38.2 (median 8.7). |
| storage-303 | 1.0 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 302 (median 89.7); Reads/s of the hottest key 638 (median 184). |
| storage-356 | 0.98 | Transit: network, relays, receive queues | **more work**: Requests/s 14267 (median 8187); Shards led 9.0 (median 5.0). **fault of a peer or a link**: Retransmission, or no reply, ms 5.2 (median 0.81). **waiting for others**: Store: replication and sync, ms 22.3 (median 8.7). |
| storage-8 | 0.89 | Transit: network, relays, receive queues | **more work**: Writes/s of the hottest key 314 (median 89.7). **waiting for others**: Store: replication and sync, ms 32.8 (median 8.7). |

227 more have differences, which the JSON lists.

#### Load processes

84 of 84 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 27.4 | 27.1 | 30.5 | 35.1 | process-9 |
| Computing: GC | 1.1 | 1.0 | 1.5 | 2.5 | process-45 |
| Sending: system time, also of disk calls | 7.3 | 7.1 | 8.0 | 8.5 | process-34 |
| Sending: interrupts | 4.7 | 4.7 | 5.3 | 5.8 | process-9 |
| Other processes, such as a tunnel | 17.6 | 18.5 | 21.1 | 24.5 | process-0 |
| Stolen by the host | 11.0 | 6.7 | 28.9 | 44.6 | process-44 |
| Idle while a thread waits for the disk | 0 | 0 | 0 | 0.01 | process-50 |
| Idle otherwise | 30.7 | 31.5 | 41.1 | 45.7 | process-38 |
| Unattributed | 0.27 | 0.26 | 0.43 | 1.4 | process-23 |
| **What a call waits for, ms** |  |  |  |  |  |
| Start delay in the load generator | 4.2 | 3.2 | 9.4 | 19.2 | process-45 |
| Admission and throttle | 0.03 | 0.01 | 0.07 | 0.22 | process-45 |
| Retransmission, or no reply | 4.1 | 4.0 | 5.3 | 8.3 | process-6 |
| Transit: network, relays, receive queues | 201 | 200 | 216 | 231 | process-45 |
| Queueing in the node | 60.2 | 61.9 | 64.4 | 65.8 | process-15 |
| Waiting for other shards or locks | 191 | 197 | 207 | 215 | process-16 |
| Store: replication and sync | 16.8 | 17.3 | 18.3 | 19.4 | process-61 |
| Between rounds: backoff, closure | 0.48 | 0.39 | 0.99 | 1.7 | process-49 |
| Unattributed | 1.2 | 0.98 | 2.7 | 3.9 | process-45 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 40.8 | 41.8 | 45.2 | 46.7 | process-9 |
| CPU time per call, µs | 250 | 247 | 275 | 317 | process-45 |
| Calls/s | 7144 | 7154 | 7195 | 7278 | process-62 |
| Retransmitted TCP segments, % | 0.05 | 0.01 | 0.16 | 0.29 | process-14 |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| process-78 | 1.9 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 36.4 (median 6.7); Start delay in the load generator, ms 13.2 (median 3.2). |
| process-45 | 1.8 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 18.9 (median 6.7); Start delay in the load generator, ms 19.2 (median 3.2). |
| process-66 | 1.8 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 28.9 (median 6.7). |
| process-62 | 1.8 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 34.0 (median 6.7); Start delay in the load generator, ms 11.5 (median 3.2). |
| process-18 | 1.7 | Waiting for other shards or locks | none |
| process-41 | 1.5 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 24.9 (median 6.7); Start delay in the load generator, ms 11.4 (median 3.2). |
| process-14 | 1.5 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 36.9 (median 6.7); Start delay in the load generator, ms 13.0 (median 3.2). |
| process-6 | 1.5 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 42.1 (median 6.7); Start delay in the load generator, ms 9.3 (median 3.2). |
| process-48 | 1.4 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 42.0 (median 6.7); Start delay in the load generator, ms 14.6 (median 3.2). |
| process-52 | 1.4 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 27.4 (median 6.7); Start delay in the load generator, ms 9.4 (median 3.2). |
| process-44 | 1.4 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 44.6 (median 6.7); Start delay in the load generator, ms 8.9 (median 3.2). |
| process-82 | 1.4 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 21.6 (median 6.7). |
| process-46 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 29.1 (median 6.7); Start delay in the load generator, ms 10.3 (median 3.2). |
| process-20 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 21.6 (median 6.7). |
| process-12 | 1.2 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 24.7 (median 6.7); Start delay in the load generator, ms 6.9 (median 3.2). |

10 more have differences, which the JSON lists.

### Phase recover: `boards` on 400 storage nodes, from 84 load processes

Offered 300000/s for 12.0 s, and done 289508/s. Failed: 2.830%, 488 conflict, 99060 overloaded, 2035 skipped, 65 unavailable, 59 unknown.

The measured machines have 1220 cores, of which the hosts withheld 173. The processes used 347, or 1200 µs per transaction.

| CPU roofline of `boards`, for | µs per transaction | Highest rate: cores / cost | Without stolen cores | Least time for this work, s | Time / least time | Used CPU / cost |
|---|---|---|---|---|---|---|
| few nodes, whose messages and syncs are shared | 114 | 10667964 | 9151506 | 0.33 | 36.8 | 10.5 |
| 400 nodes, where almost nothing is shared | 1289 | 946746 | 812166 | 3.7 | 3.3 | 0.93 |

| Latency, ms | p50 | p99 | Floor | p50 / floor | How the floor is counted |
|---|---|---|---|---|---|
| Read | 369 | 1849 | 3.0 | 122 | 2 round trips of 1.513 |
| Commit | 413 | 1691 | 6.3 | 65.2 | 4 round trips, and 2 syncs of 0.147 |

Null system on the same machines: not measured

| Critical path of 5.6% of the calls, mean ms | Read, typical | Read, slowest 1% | Read, failed | Commit, typical | Commit, slowest 1% | Commit, failed |
|---|---|---|---|---|---|---|
| Start delay in the load generator | 3.1 | 3.3 | 7.5 | 1.8 | 2.1 | 6.3 |
| Admission and throttle | 0.37 | 3.6 | 10.8 | 0.03 | 1.6 | 10.0 |
| Retransmission, or no reply | 3.6 | 182 | 0.42 | 2.2 | 99.2 | 4.1 |
| Transit: network, relays, receive queues | 158 | 566 | 1.1 | 220 | 433 | 12.1 |
| Queueing in the node | 41.4 | 82.2 | 0.14 | 67.5 | 149 | 2.0 |
| Waiting for other shards or locks | 155 | 1483 | 1.8 | 97.1 | 1524 | 95.6 |
| Store: replication and sync | 7.0 | 27.4 | 0.40 | 23.5 | 103 | 1.6 |
| Between rounds: backoff, closure | 0.08 | 0.15 | 0.01 | 0.07 | 175 | 5.1 |
| Unattributed | 1.3 | 1.4 | 0.39 | 0.77 | 1.1 | 0.31 |
| **Latency** | 369 | 2349 | 22.6 | 413 | 2489 | 137 |
| Rounds | 1.2 | 3.7 | 0.01 | 2.0 | 3.5 | 0.14 |
| Sampled calls | 9781 | 978 | 2731 | 9677 | 968 | 2805 |

#### Storage nodes

400 of 400 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 19.7 | 19.9 | 23.3 | 33.8 | storage-265 |
| Computing: GC | 1.4 | 1.3 | 2.4 | 4.1 | storage-21 |
| Sending: system time, also of disk calls | 7.5 | 7.5 | 8.1 | 9.9 | storage-379 |
| Sending: interrupts | 6.3 | 6.5 | 7.4 | 8.3 | storage-355 |
| Other processes, such as a tunnel | 27.3 | 29.1 | 33.5 | 37.3 | storage-110 |
| Stolen by the host | 14.5 | 9.6 | 34.3 | 67.0 | storage-111 |
| Idle while a thread waits for the disk | 0.84 | 0.80 | 1.2 | 2.6 | storage-341 |
| Idle otherwise | 22.5 | 22.9 | 28.0 | 47.4 | storage-363 |
| Unattributed | 0.05 | 0.03 | 0.39 | 1.4 | storage-215 |
| **What a round on a critical path waits for, ms** |  |  |  |  |  |
| Retransmission, or no reply | 3.6 | 0.39 | 6.4 | 124 | storage-222 |
| Transit: network, relays, receive queues | 115 | 111 | 147 | 225 | storage-223 |
| Queueing in the node | 28.7 | 23.4 | 47.4 | 231 | storage-379 |
| Waiting for other shards or locks | 97.9 | 81.8 | 177 | 498 | storage-155 |
| Store: replication and sync | 9.1 | 6.3 | 14.9 | 129 | storage-341 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 38.7 | 35.0 | 55.8 | 116 | storage-379 |
| Event loop busy, % of the time | 82.1 | 83.4 | 91.4 | 127 | storage-265 |
| Wait of a task for the event loop, ms | 2.7 | 2.4 | 4.6 | 9.9 | storage-297 |
| Log sync in progress, % of the time | 63.4 | 64.5 | 70.5 | 77.1 | storage-207 |
| Duration of a log sync, ms | 4.9 | 4.4 | 7.9 | 14.9 | storage-92 |
| Shortest round trip before the load, ms | 1.6 | 1.5 | 2.3 | 4.7 | storage-187 |
| Reported queueing, ms | 30.5 | 25.2 | 51.0 | 267 | storage-379 |
| New calls that it throttles, % | 1.7 | 0 | 0 | 80.7 | storage-379 |
| Requests in progress | 359 | 282 | 619 | 2615 | storage-69 |
| CPU time per frame, µs | 28.2 | 23.5 | 38.3 | 234 | storage-397 |
| Requests/s | 5431 | 5247 | 7375 | 15548 | storage-21 |
| Received frames/s | 24067 | 24807 | 32259 | 40271 | storage-22 |
| Relayed requests/s | 7691 | 7901 | 12050 | 17243 | storage-377 |
| Shards led | 5.0 | 5.0 | 6.7 | 12.7 | storage-130 |
| Writes/s of the hottest key | 128 | 49.3 | 280 | 4890 | storage-43 |
| Reads/s of the hottest key | 253 | 112 | 640 | 4972 | storage-188 |
| Restarts | 0 | 0 | 0 | 0 |  |
| Stalls of 500 ms or more, s in all | 0 | 0 | 0 | 0 |  |
| Unanswered polls | 0 | 0 | 0 | 0 |  |
| Slowest answer to a poll, ms | 288 | 290 | 353 | 1129 | storage-306 |
| Leaderships ended by an election or a handover | 0.33 | 0 | 1.0 | 5.0 | storage-92 |
| Retransmitted TCP segments, % | 0.03 | 0.01 | 0.08 | 0.54 | storage-223 |
| Dropped frames/s | 0 | 0 | 0 | 0 |  |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| storage-241 | 7.1 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 1091 (median 49.3); Reads/s of the hottest key 2287 (median 112). **fault of a peer or a link**: Leaderships ended by an election or a handover 3.0 (median 0); Retransmission, or no reply, ms 5.5 (median 0.39). **waiting for others**: Waiting for other shards or locks, ms 248 (median 81.8); Store: replication and sync, ms 14.8 (median 6.3). |
| storage-155 | 6.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 30.9 (median 9.6). **more work**: Writes/s of the hottest key 182 (median 49.3); Reads/s of the hottest key 739 (median 112). **fault of a peer or a link**: Leaderships ended by an election or a handover 4.0 (median 0); Retransmission, or no reply, ms 44.1 (median 0.39). **waiting for others**: Waiting for other shards or locks, ms 498 (median 81.8); Store: replication and sync, ms 13.7 (median 6.3). |
| storage-85 | 4.4 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 771 (median 49.3); Reads/s of the hottest key 1779 (median 112). **waiting for others**: Waiting for other shards or locks, ms 343 (median 81.8). |
| storage-143 | 3.3 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 229 (median 49.3); Reads/s of the hottest key 560 (median 112). **waiting for others**: Waiting for other shards or locks, ms 288 (median 81.8). |
| storage-341 | 3.1 | Store: replication and sync | **slower machine**: Stolen by the host, % 31.5 (median 9.6); Transit: network, relays, receive queues, ms 223 (median 111). **saturation**: New calls that it throttles, % 27.2 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 28.1 (median 0.39). **waiting for others**: Store: replication and sync, ms 129 (median 6.3). |
| storage-69 | 2.4 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 2097 (median 49.3); Reads/s of the hottest key 4375 (median 112). **waiting for others**: Waiting for other shards or locks, ms 185 (median 81.8). |
| storage-39 | 2.2 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 21.1 (median 9.6). **more work**: Requests/s 8318 (median 5247); Shards led 8.0 (median 5.0); Reads/s of the hottest key 372 (median 112). **fault of a peer or a link**: Retransmission, or no reply, ms 60.7 (median 0.39). |
| storage-331 | 2.1 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 29.0 (median 9.6). **more work**: Writes/s of the hottest key 476 (median 49.3); Reads/s of the hottest key 744 (median 112). **fault of a peer or a link**: Retransmission, or no reply, ms 3.4 (median 0.39). **waiting for others**: Waiting for other shards or locks, ms 221 (median 81.8). |
| storage-180 | 1.7 | Waiting for other shards or locks | **slower machine**: Threads runnable without a core, % of the cores 75.3 (median 35.0). **more work**: Reads/s of the hottest key 395 (median 112). **saturation**: New calls that it throttles, % 5.3 (median 0). |
| storage-379 | 1.5 | Queueing in the node | **slower machine**: Stolen by the host, % 37.2 (median 9.6); Threads runnable without a core, % of the cores 116 (median 35.0). **more work**: Writes/s of the hottest key 1174 (median 49.3); Reads/s of the hottest key 2042 (median 112). **saturation**: Reported queueing, ms 267 (median 25.2); New calls that it throttles, % 80.7 (median 0). **waiting for others**: Store: replication and sync, ms 102 (median 6.3). |
| storage-301 | 1.4 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 219 (median 49.3); Reads/s of the hottest key 712 (median 112). **waiting for others**: Waiting for other shards or locks, ms 176 (median 81.8). |
| storage-65 | 1.4 | Waiting for other shards or locks | **more work**: Requests/s 8872 (median 5247); Writes/s of the hottest key 1400 (median 49.3); Reads/s of the hottest key 2796 (median 112). **fault of a peer or a link**: Retransmission, or no reply, ms 3.0 (median 0.39). **waiting for others**: Waiting for other shards or locks, ms 184 (median 81.8). |
| storage-303 | 1.4 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 379 (median 49.3); Reads/s of the hottest key 499 (median 112). **waiting for others**: Waiting for other shards or locks, ms 189 (median 81.8). |
| storage-173 | 1.3 | Retransmission, or no reply | **fault of a peer or a link**: Retransmission, or no reply, ms 30.8 (median 0.39). **waiting for others**: Store: replication and sync, ms 26.1 (median 6.3). |
| storage-21 | 1.3 | Waiting for other shards or locks | **more work**: Requests/s 15548 (median 5247); Shards led 11.5 (median 5.0); Writes/s of the hottest key 222 (median 49.3); Reads/s of the hottest key 472 (median 112). |

219 more have differences, which the JSON lists.

#### Load processes

84 of 84 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 20.7 | 20.6 | 22.5 | 26.3 | process-9 |
| Computing: GC | 0.64 | 0.64 | 0.97 | 1.9 | process-40 |
| Sending: system time, also of disk calls | 7.0 | 7.0 | 7.5 | 8.3 | process-45 |
| Sending: interrupts | 4.8 | 4.8 | 5.3 | 5.7 | process-2 |
| Other processes, such as a tunnel | 17.9 | 18.6 | 22.1 | 24.9 | process-9 |
| Stolen by the host | 13.7 | 9.5 | 31.5 | 52.7 | process-78 |
| Idle while a thread waits for the disk | 0 | 0 | 0 | 0 |  |
| Idle otherwise | 35.0 | 36.4 | 46.9 | 53.9 | process-38 |
| Unattributed | 0.30 | 0.27 | 0.43 | 1.5 | process-23 |
| **What a call waits for, ms** |  |  |  |  |  |
| Start delay in the load generator | 2.5 | 1.3 | 6.0 | 17.5 | process-78 |
| Admission and throttle | 0.59 | 0.24 | 1.4 | 6.5 | process-5 |
| Retransmission, or no reply | 5.6 | 5.1 | 8.1 | 11.3 | process-44 |
| Transit: network, relays, receive queues | 207 | 194 | 249 | 344 | process-44 |
| Queueing in the node | 54.5 | 54.7 | 56.7 | 57.8 | process-67 |
| Waiting for other shards or locks | 184 | 186 | 195 | 201 | process-31 |
| Store: replication and sync | 17.7 | 17.8 | 19.0 | 19.9 | process-71 |
| Between rounds: backoff, closure | 1.2 | 1.1 | 2.0 | 3.4 | process-7 |
| Unattributed | 0.96 | 0.49 | 2.5 | 6.8 | process-78 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 36.7 | 36.8 | 44.4 | 48.1 | process-14 |
| CPU time per call, µs | 399 | 394 | 431 | 491 | process-9 |
| Calls/s | 3549 | 3549 | 3575 | 3614 | process-52 |
| Retransmitted TCP segments, % | 0.07 | 0.01 | 0.17 | 0.75 | process-5 |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| process-5 | 2.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 46.5 (median 9.5); Start delay in the load generator, ms 10.0 (median 1.3). **waiting for others**: Admission and throttle, ms 6.5 (median 0.24). |
| process-78 | 2.2 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 52.7 (median 9.5); Start delay in the load generator, ms 17.5 (median 1.3). **waiting for others**: Admission and throttle, ms 3.0 (median 0.24). |
| process-55 | 1.8 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 24.4 (median 9.5); Start delay in the load generator, ms 4.1 (median 1.3). |
| process-40 | 1.7 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 46.6 (median 9.5); Start delay in the load generator, ms 11.2 (median 1.3). **waiting for others**: Admission and throttle, ms 4.4 (median 0.24). |
| process-83 | 1.6 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 44.9 (median 9.5); Start delay in the load generator, ms 7.5 (median 1.3). |
| process-44 | 1.6 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 51.6 (median 9.5); Start delay in the load generator, ms 12.3 (median 1.3). **waiting for others**: Admission and throttle, ms 3.1 (median 0.24). |
| process-62 | 1.6 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 47.2 (median 9.5); Start delay in the load generator, ms 12.7 (median 1.3). |
| process-14 | 1.5 | Waiting for other shards or locks | **slower machine**: Start delay in the load generator, ms 5.6 (median 1.3). |
| process-26 | 1.5 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 22.6 (median 9.5). |
| process-1 | 1.4 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 21.2 (median 9.5). |
| process-30 | 1.4 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 33.1 (median 9.5); Start delay in the load generator, ms 6.0 (median 1.3). |
| process-6 | 1.4 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 31.5 (median 9.5); Start delay in the load generator, ms 3.5 (median 1.3). |
| process-45 | 1.4 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 28.4 (median 9.5); Start delay in the load generator, ms 14.5 (median 1.3). **waiting for others**: Admission and throttle, ms 4.5 (median 0.24). |
| process-81 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 22.9 (median 9.5); Start delay in the load generator, ms 3.6 (median 1.3). |
| process-8 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 21.0 (median 9.5); Start delay in the load generator, ms 4.2 (median 1.3). |

6 more have differences, which the JSON lists.

### Phase commits: `commits` on 400 storage nodes, from 84 load processes

Offered 300000/s for 10.0 s, and done 248591/s. Failed: 17.139%, 5 conflict, 503055 overloaded, 9488 skipped, 823 unavailable, 13 unknown.

The measured machines have 1220 cores, of which the hosts withheld 161. The processes used 368, or 1479 µs per transaction.

| CPU roofline of `boards`, for | µs per transaction | Highest rate: cores / cost | Without stolen cores | Least time for this work, s | Time / least time | Used CPU / cost |
|---|---|---|---|---|---|---|
| few nodes, whose messages and syncs are shared | 167 | 7305389 | 6340425 | 0.34 | 29.4 | 8.9 |
| 400 nodes, where almost nothing is shared | 1810 | 674033 | 585001 | 3.7 | 2.7 | 0.82 |

| Latency, ms | p50 | p99 | Floor | p50 / floor | How the floor is counted |
|---|---|---|---|---|---|
| Read | 0 | 0 | 3.0 | not measured | 2 round trips of 1.513 |
| Commit | 509 | 1585 | 6.3 | 80.3 | 4 round trips, and 2 syncs of 0.147 |

Null system on the same machines: not measured

| Critical path of 6.7% of the calls, mean ms | Commit, typical | Commit, slowest 1% | Commit, failed |
|---|---|---|---|
| Start delay in the load generator | 1.6 | 1.7 | 3.3 |
| Admission and throttle | 0.13 | 0.79 | 0.55 |
| Retransmission, or no reply | 3.9 | 74.1 | 39.2 |
| Transit: network, relays, receive queues | 254 | 542 | 58.6 |
| Queueing in the node | 89.2 | 209 | 22.2 |
| Waiting for other shards or locks | 133 | 1040 | 113 |
| Store: replication and sync | 28.4 | 131 | 10.8 |
| Between rounds: backoff, closure | 0.07 | 135 | 1.9 |
| Unattributed | 0.66 | 0.87 | 3.9 |
| **Latency** | 510 | 2134 | 253 |
| Rounds | 2.1 | 3.8 | 0.70 |
| Sampled calls | 16586 | 1659 | 33290 |

#### Storage nodes

400 of 400 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 20.9 | 21.1 | 24.8 | 30.5 | storage-130 |
| Computing: GC | 2.6 | 2.4 | 4.2 | 7.6 | storage-60 |
| Sending: system time, also of disk calls | 7.7 | 7.6 | 8.7 | 13.1 | storage-54 |
| Sending: interrupts | 6.2 | 6.3 | 7.2 | 8.0 | storage-36 |
| Other processes, such as a tunnel | 26.8 | 28.9 | 33.1 | 36.2 | storage-284 |
| Stolen by the host | 13.1 | 8.4 | 28.8 | 65.0 | storage-111 |
| Idle while a thread waits for the disk | 0.65 | 0.61 | 1.0 | 1.5 | storage-262 |
| Idle otherwise | 22.0 | 22.1 | 28.5 | 46.2 | storage-213 |
| Unattributed | 0.06 | 0.04 | 0.42 | 2.2 | storage-244 |
| **What a round on a critical path waits for, ms** |  |  |  |  |  |
| Retransmission, or no reply | 7.7 | 4.1 | 11.7 | 289 | storage-153 |
| Transit: network, relays, receive queues | 121 | 118 | 152 | 246 | storage-156 |
| Queueing in the node | 43.5 | 36.6 | 77.4 | 285 | storage-156 |
| Waiting for other shards or locks | 77.3 | 70.9 | 110 | 370 | storage-43 |
| Store: replication and sync | 16.0 | 10.9 | 31.7 | 155 | storage-26 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 48.2 | 43.2 | 72.0 | 125 | storage-365 |
| Event loop busy, % of the time | 90.3 | 91.9 | 103 | 130 | storage-160 |
| Wait of a task for the event loop, ms | 3.6 | 3.4 | 5.5 | 9.6 | storage-111 |
| Log sync in progress, % of the time | 61.3 | 62.9 | 68.9 | 74.2 | storage-66 |
| Duration of a log sync, ms | 5.8 | 5.3 | 8.6 | 20.7 | storage-111 |
| Shortest round trip before the load, ms | 1.6 | 1.5 | 2.3 | 4.7 | storage-187 |
| Reported queueing, ms | 38.8 | 31.7 | 73.7 | 234 | storage-54 |
| New calls that it throttles, % | 5.1 | 0 | 22.5 | 81.6 | storage-120 |
| Requests in progress | 342 | 291 | 582 | 1910 | storage-21 |
| CPU time per frame, µs | 30.5 | 25.0 | 42.0 | 510 | storage-264 |
| Requests/s | 4291 | 4201 | 5857 | 9364 | storage-21 |
| Received frames/s | 24607 | 25678 | 32888 | 40816 | storage-360 |
| Relayed requests/s | 8310 | 8456 | 13214 | 18760 | storage-24 |
| Shards led | 5.0 | 5.0 | 7.0 | 11.3 | storage-21 |
| Writes/s of the hottest key | 233 | 104 | 466 | 3881 | storage-188 |
| Reads/s of the hottest key | 0.59 | 0 | 0 | 98.7 | storage-301 |
| Restarts | 0 | 0 | 0 | 0 |  |
| Stalls of 500 ms or more, s in all | 0 | 0 | 0 | 0 |  |
| Unanswered polls | 0 | 0 | 0 | 0 |  |
| Slowest answer to a poll, ms | 339 | 347 | 402 | 594 | storage-51 |
| Leaderships ended by an election or a handover | 0.34 | 0 | 1.0 | 6.0 | storage-54 |
| Retransmitted TCP segments, % | 0.03 | 0.01 | 0.06 | 0.44 | storage-393 |
| Dropped frames/s | 0 | 0 | 0 | 0 |  |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| storage-232 | 5.1 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 1129 (median 104). **waiting for others**: Waiting for other shards or locks, ms 346 (median 70.9). |
| storage-155 | 2.4 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 44.0 (median 8.4); Threads runnable without a core, % of the cores 89.5 (median 43.2). **saturation**: Reported queueing, ms 126 (median 31.7); New calls that it throttles, % 26.3 (median 0). **waiting for others**: Waiting for other shards or locks, ms 321 (median 70.9); Store: replication and sync, ms 39.7 (median 10.9). |
| storage-85 | 2.3 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 1473 (median 104). **waiting for others**: Waiting for other shards or locks, ms 206 (median 70.9). |
| storage-72 | 1.9 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 1245 (median 104). **waiting for others**: Waiting for other shards or locks, ms 240 (median 70.9). |
| storage-301 | 1.8 | Waiting for other shards or locks | **more work**: Reads/s of the hottest key 98.7 (median 0). **waiting for others**: Waiting for other shards or locks, ms 258 (median 70.9). |
| storage-143 | 1.8 | Waiting for other shards or locks | **waiting for others**: Waiting for other shards or locks, ms 278 (median 70.9). |
| storage-365 | 1.8 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 42.5 (median 8.4); Threads runnable without a core, % of the cores 125 (median 43.2). **more work**: Writes/s of the hottest key 529 (median 104). **saturation**: Reported queueing, ms 73.7 (median 31.7). **fault of a peer or a link**: Retransmission, or no reply, ms 33.8 (median 4.1). **waiting for others**: Waiting for other shards or locks, ms 157 (median 70.9); Store: replication and sync, ms 72.6 (median 10.9). |
| storage-21 | 1.4 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 20.1 (median 8.4). **more work**: Requests/s 9364 (median 4201); Shards led 11.3 (median 5.0). **saturation**: Reported queueing, ms 128 (median 31.7); New calls that it throttles, % 28.6 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 22.7 (median 4.1). **waiting for others**: Store: replication and sync, ms 30.4 (median 10.9). |
| storage-26 | 1.4 | Store: replication and sync | **saturation**: New calls that it throttles, % 15.9 (median 0). **waiting for others**: Store: replication and sync, ms 155 (median 10.9). |
| storage-38 | 1.2 | Queueing in the node | **slower machine**: Stolen by the host, % 50.3 (median 8.4); Threads runnable without a core, % of the cores 98.5 (median 43.2). **fault of a peer or a link**: Leaderships ended by an election or a handover 4.0 (median 0); Retransmission, or no reply, ms 44.1 (median 4.1). **waiting for others**: Store: replication and sync, ms 51.5 (median 10.9). |
| storage-156 | 1.1 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 38.6 (median 8.4); Threads runnable without a core, % of the cores 89.2 (median 43.2); Transit: network, relays, receive queues, ms 246 (median 118). **saturation**: New calls that it throttles, % 19.9 (median 0). **waiting for others**: Store: replication and sync, ms 144 (median 10.9). |
| storage-379 | 1.1 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 20.2 (median 8.4); Threads runnable without a core, % of the cores 104 (median 43.2). **more work**: Writes/s of the hottest key 983 (median 104). **saturation**: Reported queueing, ms 81.0 (median 31.7); New calls that it throttles, % 73.1 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 21.6 (median 4.1). **waiting for others**: Store: replication and sync, ms 53.1 (median 10.9). |
| storage-361 | 1.0 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 1764 (median 104). **waiting for others**: Waiting for other shards or locks, ms 208 (median 70.9). |
| storage-43 | 1.0 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 3462 (median 104). **saturation**: New calls that it throttles, % 10.1 (median 0). **waiting for others**: Waiting for other shards or locks, ms 370 (median 70.9); Store: replication and sync, ms 22.8 (median 10.9). |
| storage-166 | 0.94 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 563 (median 104). **waiting for others**: Waiting for other shards or locks, ms 171 (median 70.9). |

184 more have differences, which the JSON lists.

#### Load processes

84 of 84 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 20.7 | 20.9 | 22.6 | 27.1 | process-14 |
| Computing: GC | 0.55 | 0.70 | 1.1 | 2.0 | process-45 |
| Sending: system time, also of disk calls | 6.8 | 6.7 | 7.5 | 8.0 | process-48 |
| Sending: interrupts | 4.6 | 4.6 | 5.0 | 5.4 | process-4 |
| Other processes, such as a tunnel | 16.7 | 17.8 | 20.6 | 22.5 | process-0 |
| Stolen by the host | 13.4 | 7.5 | 31.2 | 54.1 | process-46 |
| Idle while a thread waits for the disk | 0 | 0 | 0 | 0.02 | process-67 |
| Idle otherwise | 37.2 | 39.1 | 48.1 | 53.9 | process-38 |
| Unattributed | 0.17 | 0.20 | 0.32 | 0.71 | process-46 |
| **What a call waits for, ms** |  |  |  |  |  |
| Start delay in the load generator | 2.1 | 0.98 | 4.4 | 15.2 | process-46 |
| Admission and throttle | 0.46 | 0.36 | 0.85 | 2.0 | process-44 |
| Retransmission, or no reply | 12.7 | 12.3 | 15.0 | 20.6 | process-45 |
| Transit: network, relays, receive queues | 233 | 227 | 251 | 290 | process-46 |
| Queueing in the node | 84.3 | 85.8 | 88.0 | 91.0 | process-10 |
| Waiting for other shards or locks | 155 | 158 | 168 | 175 | process-77 |
| Store: replication and sync | 31.0 | 31.2 | 33.3 | 34.6 | process-52 |
| Between rounds: backoff, closure | 1.7 | 1.5 | 2.8 | 4.5 | process-28 |
| Unattributed | 1.2 | 0.74 | 3.0 | 4.5 | process-74 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 33.9 | 34.8 | 41.9 | 45.8 | process-45 |
| CPU time per call, µs | 392 | 391 | 420 | 493 | process-14 |
| Calls/s | 3577 | 3587 | 3622 | 3632 | process-52 |
| Retransmitted TCP segments, % | 0.05 | 0.01 | 0.15 | 0.44 | process-46 |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| process-72 | 1.4 | Waiting for other shards or locks | none |
| process-44 | 1.4 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 45.6 (median 7.5); Start delay in the load generator, ms 6.7 (median 0.98). |
| process-21 | 1.4 | Waiting for other shards or locks | none |
| process-54 | 1.4 | Waiting for other shards or locks | none |
| process-77 | 1.4 | Waiting for other shards or locks | none |
| process-45 | 1.4 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 30.6 (median 7.5); Start delay in the load generator, ms 10.4 (median 0.98). |
| process-59 | 1.4 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 19.5 (median 7.5). |
| process-46 | 1.4 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 54.1 (median 7.5); Start delay in the load generator, ms 15.2 (median 0.98). |
| process-79 | 1.4 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 19.2 (median 7.5). |
| process-6 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 47.9 (median 7.5); Start delay in the load generator, ms 12.0 (median 0.98). |
| process-23 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 19.9 (median 7.5); Start delay in the load generator, ms 3.6 (median 0.98). |
| process-26 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 28.4 (median 7.5); Start delay in the load generator, ms 3.1 (median 0.98). |
| process-78 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 31.2 (median 7.5); Start delay in the load generator, ms 3.4 (median 0.98). |
| process-14 | 1.3 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 18.3 (median 7.5); Start delay in the load generator, ms 4.0 (median 0.98). |
| process-11 | 1.2 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 20.8 (median 7.5). |

14 more have differences, which the JSON lists.

### Phase cut: `boards` on 400 storage nodes, from 84 load processes

Offered 150000/s for 16.0 s, and done 149639/s. Failed: 0.133%, 12 conflict, 3122 overloaded, 20 skipped, 26 unavailable, 3 unknown.

The measured machines have 1220 cores, of which the hosts withheld 147. The processes used 283, or 1893 µs per transaction.

| CPU roofline of `boards`, for | µs per transaction | Highest rate: cores / cost | Without stolen cores | Least time for this work, s | Time / least time | Used CPU / cost |
|---|---|---|---|---|---|---|
| few nodes, whose messages and syncs are shared | 114 | 10656487 | 9375024 | 0.22 | 71.2 | 16.5 |
| 400 nodes, where almost nothing is shared | 1290 | 945851 | 832110 | 2.5 | 6.3 | 1.5 |

| Latency, ms | p50 | p99 | Floor | p50 / floor | How the floor is counted |
|---|---|---|---|---|---|
| Read | 127 | 1017 | 3.0 | 41.9 | 2 round trips of 1.513 |
| Commit | 212 | 866 | 6.3 | 33.4 | 4 round trips, and 2 syncs of 0.146 |

Null system on the same machines: not measured

| Critical path of 8.3% of the calls, mean ms | Read, typical | Read, slowest 1% | Read, failed | Commit, typical | Commit, slowest 1% | Commit, failed |
|---|---|---|---|---|---|---|
| Start delay in the load generator | 0.99 | 5.6 | 27.3 | 0.71 | 7.5 | 23.6 |
| Admission and throttle | 0.11 | 23.7 | 236 | 0.04 | 32.0 | 194 |
| Retransmission, or no reply | 3.8 | 186 | 2380 | 2.2 | 187 | 2520 |
| Transit: network, relays, receive queues | 74.1 | 276 | 2.6 | 113 | 453 | 7.3 |
| Queueing in the node | 16.3 | 21.8 | 0.44 | 24.3 | 60.5 | 1.5 |
| Waiting for other shards or locks | 27.9 | 1169 | 2.7 | 56.9 | 464 | 28.8 |
| Store: replication and sync | 4.3 | 16.2 | 0.35 | 14.8 | 39.5 | 0.85 |
| Between rounds: backoff, closure | 0.03 | 0.39 | 0.02 | 0.02 | 298 | 5.1 |
| Unattributed | 0.33 | 2.4 | 0.16 | 0.26 | 4.6 | 1.4 |
| **Latency** | 128 | 1700 | 2649 | 212 | 1547 | 2782 |
| Rounds | 1.0 | 2.5 | 0.53 | 2.0 | 3.5 | 0.94 |
| Sampled calls | 10027 | 1003 | 247 | 9910 | 991 | 235 |

#### Storage nodes

400 of 400 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 16.4 | 16.6 | 19.3 | 22.7 | storage-286 |
| Computing: GC | 0.73 | 0.75 | 1.2 | 2.2 | storage-297 |
| Sending: system time, also of disk calls | 7.3 | 7.3 | 7.8 | 9.9 | storage-379 |
| Sending: interrupts | 6.8 | 7.1 | 8.0 | 8.7 | storage-181 |
| Other processes, such as a tunnel | 28.7 | 30.8 | 34.7 | 37.4 | storage-231 |
| Stolen by the host | 11.4 | 5.6 | 30.3 | 64.1 | storage-111 |
| Idle while a thread waits for the disk | 1.0 | 0.97 | 1.5 | 2.9 | storage-116 |
| Idle otherwise | 27.6 | 28.7 | 32.3 | 54.7 | storage-71 |
| Unattributed | 0.05 | 0.04 | 0.26 | 1.6 | storage-244 |
| **What a round on a critical path waits for, ms** |  |  |  |  |  |
| Retransmission, or no reply | 4.8 | 0.19 | 7.2 | 431 | storage-52 |
| Transit: network, relays, receive queues | 60.9 | 59.0 | 74.4 | 106 | storage-379 |
| Queueing in the node | 10.8 | 8.5 | 19.4 | 61.8 | storage-379 |
| Waiting for other shards or locks | 40.5 | 29.4 | 78.8 | 219 | storage-69 |
| Store: replication and sync | 5.8 | 4.9 | 8.8 | 69.1 | storage-379 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 30.9 | 29.1 | 39.5 | 95.7 | storage-379 |
| Event loop busy, % of the time | 68.7 | 70.2 | 76.4 | 93.2 | storage-265 |
| Wait of a task for the event loop, ms | 0.90 | 0.77 | 1.5 | 3.5 | storage-265 |
| Log sync in progress, % of the time | 64.9 | 66.6 | 71.1 | 77.6 | storage-131 |
| Duration of a log sync, ms | 2.3 | 1.9 | 4.0 | 8.7 | storage-265 |
| Shortest round trip before the load, ms | 1.6 | 1.5 | 2.3 | 4.7 | storage-187 |
| Reported queueing, ms | 13.0 | 10.5 | 23.7 | 126 | storage-387 |
| New calls that it throttles, % | 0.01 | 0 | 0 | 3.0 | storage-164 |
| Requests in progress | 66.6 | 53.0 | 123 | 517 | storage-379 |
| CPU time per frame, µs | 55.7 | 40.6 | 66.5 | 1243 | storage-92 |
| Requests/s | 2552 | 2497 | 3488 | 5978 | storage-321 |
| Received frames/s | 11870 | 12346 | 15743 | 19589 | storage-159 |
| Relayed requests/s | 3630 | 3762 | 5549 | 7505 | storage-190 |
| Shards led | 5.0 | 5.0 | 7.0 | 11.3 | storage-321 |
| Writes/s of the hottest key | 60.9 | 0 | 132 | 2532 | storage-43 |
| Reads/s of the hottest key | 96.4 | 0 | 276 | 2090 | storage-188 |
| Restarts | 0 | 0 | 0 | 0 |  |
| Stalls of 500 ms or more, s in all | 0 | 0 | 0 | 0 |  |
| Unanswered polls | 0 | 0 | 0 | 0 |  |
| Slowest answer to a poll, ms | 232 | 242 | 279 | 387 | storage-332 |
| Leaderships ended by an election or a handover | 0.42 | 0 | 1.0 | 5.0 | storage-38 |
| Retransmitted TCP segments, % | 0.03 | 0.02 | 0.05 | 0.27 | storage-164 |
| Dropped frames/s | 0 | 0 | 0 | 0 |  |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| storage-52 | 19.9 | Retransmission, or no reply | **more work**: Writes/s of the hottest key 265 (median 0); Reads/s of the hottest key 438 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 431 (median 0.19). **waiting for others**: Waiting for other shards or locks, ms 67.3 (median 29.4). |
| storage-186 | 7.6 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 28.5 (median 5.6). **fault of a peer or a link**: Retransmission, or no reply, ms 255 (median 0.19). |
| storage-69 | 5.0 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 1058 (median 0); Reads/s of the hottest key 1772 (median 0). **waiting for others**: Waiting for other shards or locks, ms 219 (median 29.4). |
| storage-379 | 3.7 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 39.6 (median 5.6); Threads runnable without a core, % of the cores 95.7 (median 29.1); Duration of a log sync, ms 8.5 (median 1.9). **more work**: Writes/s of the hottest key 1029 (median 0); Reads/s of the hottest key 1647 (median 0). **saturation**: Reported queueing, ms 56.7 (median 10.5). **waiting for others**: Store: replication and sync, ms 69.1 (median 4.9). |
| storage-155 | 3.1 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 46.4 (median 5.6); Threads runnable without a core, % of the cores 61.1 (median 29.1); Duration of a log sync, ms 6.8 (median 1.9). **more work**: Writes/s of the hottest key 117 (median 0); Reads/s of the hottest key 278 (median 0). **waiting for others**: Waiting for other shards or locks, ms 121 (median 29.4); Store: replication and sync, ms 15.5 (median 4.9). |
| storage-331 | 3.0 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 448 (median 0); Reads/s of the hottest key 419 (median 0). **waiting for others**: Waiting for other shards or locks, ms 165 (median 29.4). |
| storage-365 | 2.8 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 43.5 (median 5.6); Threads runnable without a core, % of the cores 61.1 (median 29.1). **more work**: Writes/s of the hottest key 216 (median 0); Reads/s of the hottest key 451 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 7.5 (median 0.19). **waiting for others**: Waiting for other shards or locks, ms 140 (median 29.4). |
| storage-180 | 2.6 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 16.0 (median 5.6). **more work**: Writes/s of the hottest key 116 (median 0); Reads/s of the hottest key 276 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 5.6 (median 0.19). **waiting for others**: Waiting for other shards or locks, ms 124 (median 29.4). |
| storage-296 | 2.2 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 480 (median 0); Reads/s of the hottest key 752 (median 0). **fault of a peer or a link**: Retransmission, or no reply, ms 3.4 (median 0.19). **waiting for others**: Waiting for other shards or locks, ms 158 (median 29.4). |
| storage-143 | 2.1 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 118 (median 0); Reads/s of the hottest key 364 (median 0). **waiting for others**: Waiting for other shards or locks, ms 154 (median 29.4). |
| storage-171 | 1.8 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 19.6 (median 5.6). **more work**: Writes/s of the hottest key 123 (median 0); Reads/s of the hottest key 194 (median 0). **fault of a peer or a link**: Leaderships ended by an election or a handover 3.0 (median 0); Retransmission, or no reply, ms 7.9 (median 0.19). **waiting for others**: Waiting for other shards or locks, ms 97.5 (median 29.4). |
| storage-241 | 1.5 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 16.3 (median 5.6). **more work**: Writes/s of the hottest key 596 (median 0); Reads/s of the hottest key 1011 (median 0). **waiting for others**: Waiting for other shards or locks, ms 143 (median 29.4). |
| storage-188 | 1.4 | Waiting for other shards or locks | **more work**: Requests/s 4558 (median 2497); Writes/s of the hottest key 1152 (median 0); Reads/s of the hottest key 2090 (median 0). **waiting for others**: Waiting for other shards or locks, ms 131 (median 29.4); Store: replication and sync, ms 9.9 (median 4.9). |
| storage-85 | 1.0 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 411 (median 0); Reads/s of the hottest key 744 (median 0). **waiting for others**: Waiting for other shards or locks, ms 148 (median 29.4). |
| storage-398 | 0.99 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 47.0 (median 5.6); Threads runnable without a core, % of the cores 59.8 (median 29.1); Duration of a log sync, ms 6.7 (median 1.9). **more work**: Writes/s of the hottest key 144 (median 0); Reads/s of the hottest key 227 (median 0). **fault of a peer or a link**: Leaderships ended by an election or a handover 3.0 (median 0); Retransmission, or no reply, ms 11.3 (median 0.19). **waiting for others**: Store: replication and sync, ms 20.2 (median 4.9). |

228 more have differences, which the JSON lists.

#### Load processes

84 of 84 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 14.0 | 14.0 | 15.2 | 17.8 | process-0 |
| Computing: GC | 0.25 | 0.27 | 0.57 | 1.3 | process-46 |
| Sending: system time, also of disk calls | 6.6 | 6.6 | 7.1 | 7.9 | process-45 |
| Sending: interrupts | 4.5 | 4.5 | 5.0 | 5.2 | process-4 |
| Other processes, such as a tunnel | 17.0 | 17.7 | 20.6 | 23.7 | process-18 |
| Stolen by the host | 13.1 | 7.1 | 31.5 | 60.1 | process-46 |
| Idle while a thread waits for the disk | 0 | 0 | 0 | 0 |  |
| Idle otherwise | 44.4 | 47.4 | 55.8 | 61.9 | process-53 |
| Unattributed | 0.13 | 0.14 | 0.28 | 0.71 | process-46 |
| **What a call waits for, ms** |  |  |  |  |  |
| Start delay in the load generator | 1.1 | 0.40 | 2.0 | 19.9 | process-46 |
| Admission and throttle | 1.6 | 0.48 | 0.97 | 75.2 | process-46 |
| Retransmission, or no reply | 10.9 | 10.6 | 17.4 | 21.5 | process-4 |
| Transit: network, relays, receive queues | 108 | 97.1 | 123 | 358 | process-46 |
| Queueing in the node | 21.6 | 21.7 | 22.3 | 22.7 | process-32 |
| Waiting for other shards or locks | 78.3 | 78.5 | 83.7 | 87.8 | process-37 |
| Store: replication and sync | 11.7 | 11.7 | 12.3 | 13.1 | process-48 |
| Between rounds: backoff, closure | 1.6 | 1.5 | 2.9 | 4.5 | process-73 |
| Unattributed | 0.41 | 0.15 | 0.69 | 7.6 | process-46 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 23.3 | 21.0 | 35.5 | 44.4 | process-46 |
| CPU time per call, µs | 583 | 577 | 635 | 714 | process-45 |
| Calls/s | 1788 | 1788 | 1802 | 1811 | process-70 |
| Retransmitted TCP segments, % | 0.04 | 0.01 | 0.09 | 0.67 | process-46 |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| process-46 | 13.4 | Transit: network, relays, receive queues | **slower machine**: Stolen by the host, % 60.1 (median 7.1); Threads runnable without a core, % of the cores 44.4 (median 21.0); Start delay in the load generator, ms 19.9 (median 0.40); Transit: network, relays, receive queues, ms 358 (median 97.1). **waiting for others**: Admission and throttle, ms 75.2 (median 0.48). |
| process-44 | 1.9 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 53.9 (median 7.1); Start delay in the load generator, ms 6.8 (median 0.40); Transit: network, relays, receive queues, ms 216 (median 97.1). **waiting for others**: Admission and throttle, ms 4.6 (median 0.48). |
| process-76 | 1.7 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 40.3 (median 7.1). |
| process-5 | 1.6 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 25.7 (median 7.1). |
| process-45 | 1.6 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 31.5 (median 7.1); Threads runnable without a core, % of the cores 43.1 (median 21.0); Start delay in the load generator, ms 4.8 (median 0.40). |
| process-81 | 1.6 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 26.1 (median 7.1). |
| process-58 | 1.5 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 17.8 (median 7.1). |
| process-78 | 1.5 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 50.3 (median 7.1); Threads runnable without a core, % of the cores 43.2 (median 21.0); Start delay in the load generator, ms 5.6 (median 0.40); Transit: network, relays, receive queues, ms 196 (median 97.1). |
| process-83 | 1.4 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 48.0 (median 7.1); Start delay in the load generator, ms 5.5 (median 0.40). **waiting for others**: Admission and throttle, ms 9.1 (median 0.48). |
| process-9 | 1.4 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 24.8 (median 7.1). |
| process-13 | 1.4 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 28.1 (median 7.1). |
| process-66 | 1.4 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 34.5 (median 7.1). |
| process-21 | 1.2 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 24.4 (median 7.1). |
| process-34 | 1.1 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 20.4 (median 7.1). |
| process-1 | 1.1 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 19.9 (median 7.1). |

11 more have differences, which the JSON lists.

### Phase zone: `boards` on 400 storage nodes, from 84 load processes

Offered 150000/s for 30.0 s, and done 141330/s. Failed: 5.607%, 354 conflict, 181538 overloaded, 1311 skipped, 68453 unavailable, 562 unknown.

The measured machines have 1220 cores, of which the hosts withheld 155. The processes used 242, or 1709 µs per transaction.

**The limits are incomplete: they lack the cores, the CPU time or the syncs of 133 machines.**

| CPU roofline of `boards`, for | µs per transaction | Highest rate: cores / cost | Without stolen cores | Least time for this work, s | Time / least time | Used CPU / cost |
|---|---|---|---|---|---|---|
| few nodes, whose messages and syncs are shared | 114 | 10669774 | 9312278 | 0.40 | 75.5 | 14.9 |
| 400 nodes, where almost nothing is shared | 1288 | 946887 | 826417 | 4.5 | 6.7 | 1.3 |

| Latency, ms | p50 | p99 | Floor | p50 / floor | How the floor is counted |
|---|---|---|---|---|---|
| Read | 258 | 2892 | 3.0 | 85.3 | 2 round trips of 1.513 |
| Commit | 372 | 2894 | 6.3 | 58.7 | 4 round trips, and 2 syncs of 0.145 |

Null system on the same machines: not measured

| Critical path of 4.4% of the calls, mean ms | Read, typical | Read, slowest 1% | Read, failed | Commit, typical | Commit, slowest 1% | Commit, failed |
|---|---|---|---|---|---|---|
| Start delay in the load generator | 2.0 | 2.5 | 5.3 | 1.5 | 2.3 | 5.8 |
| Admission and throttle | 1.3 | 28.5 | 106 | 0.48 | 24.2 | 97.4 |
| Retransmission, or no reply | 4.1 | 1358 | 1375 | 3.0 | 1278 | 1345 |
| Transit: network, relays, receive queues | 113 | 575 | 11.1 | 177 | 453 | 7.7 |
| Queueing in the node | 39.4 | 112 | 2.1 | 68.2 | 163 | 2.8 |
| Waiting for other shards or locks | 80.9 | 1513 | 29.4 | 81.5 | 1042 | 22.3 |
| Store: replication and sync | 16.9 | 62.3 | 1.3 | 41.7 | 140 | 3.9 |
| Between rounds: backoff, closure | 0.06 | 0.67 | 0.03 | 0.09 | 542 | 2.3 |
| Unattributed | 0.71 | 1.2 | 0.14 | 0.54 | 0.72 | 6.1 |
| **Latency** | 258 | 3654 | 1530 | 374 | 3644 | 1493 |
| Rounds | 1.1 | 3.9 | 0.35 | 2.1 | 4.6 | 0.49 |
| Sampled calls | 9463 | 947 | 5603 | 9399 | 940 | 5537 |

#### Storage nodes

267 of 400 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 18.2 | 18.5 | 20.9 | 26.0 | storage-265 |
| Computing: GC | 1.2 | 1.2 | 1.8 | 4.5 | storage-74 |
| Sending: system time, also of disk calls | 7.5 | 7.5 | 8.0 | 8.5 | storage-225 |
| Sending: interrupts | 6.3 | 6.5 | 7.5 | 8.5 | storage-105 |
| Other processes, such as a tunnel | 26.7 | 29.1 | 33.3 | 35.9 | storage-159 |
| Stolen by the host | 14.4 | 9.0 | 37.2 | 59.7 | storage-59 |
| Idle while a thread waits for the disk | 0.90 | 0.90 | 1.3 | 2.0 | storage-148 |
| Idle otherwise | 24.8 | 25.6 | 30.7 | 43.5 | storage-65 |
| Unattributed | 0 | 0.03 | 0.21 | 1.1 | storage-192 |
| **What a round on a critical path waits for, ms** |  |  |  |  |  |
| Retransmission, or no reply | 37.2 | 3.6 | 78.2 | 1446 | storage-47 |
| Transit: network, relays, receive queues | 89.5 | 84.9 | 113 | 226 | storage-181 |
| Queueing in the node | 25.0 | 18.7 | 48.9 | 134 | storage-181 |
| Waiting for other shards or locks | 98.1 | 84.3 | 172 | 300 | storage-289 |
| Store: replication and sync | 15.1 | 8.9 | 31.4 | 146 | storage-181 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 39.2 | 35.3 | 54.7 | 97.4 | storage-92 |
| Event loop busy, % of the time | 75.4 | 76.5 | 82.5 | 94.5 | storage-265 |
| Wait of a task for the event loop, ms | 1.9 | 1.6 | 3.2 | 8.0 | storage-92 |
| Log sync in progress, % of the time | 60.5 | 62.4 | 69.0 | 74.0 | storage-265 |
| Duration of a log sync, ms | 3.6 | 3.1 | 5.9 | 14.9 | storage-92 |
| Shortest round trip before the load, ms | 1.6 | 1.5 | 2.3 | 4.7 | storage-187 |
| Reported queueing, ms | 23.2 | 18.0 | 45.6 | 156 | storage-236 |
| New calls that it throttles, % | 1.1 | 0 | 0 | 46.1 | storage-208 |
| Requests in progress | 171 | 129 | 313 | 1018 | storage-245 |
| CPU time per frame, µs | 31.6 | 29.9 | 44.4 | 81.3 | storage-264 |
| Requests/s | 3925 | 3859 | 5242 | 7292 | storage-89 |
| Received frames/s | 18138 | 18105 | 23732 | 30151 | storage-47 |
| Relayed requests/s | 5797 | 5918 | 8712 | 11890 | storage-121 |
| Shards led | 6.1 | 6.2 | 8.0 | 12.8 | storage-245 |
| Writes/s of the hottest key | 68.8 | 0 | 146 | 2346 | storage-43 |
| Reads/s of the hottest key | 136 | 22.4 | 341 | 2261 | storage-263 |
| Restarts | 0 | 0 | 0 | 0 |  |
| Stalls of 500 ms or more, s in all | 0.01 | 0 | 0 | 1.1 | storage-92 |
| Unanswered polls | 1.3 | 0 | 4.0 | 4.0 | storage-268 |
| Slowest answer to a poll, ms | 232 | 233 | 293 | 1649 | storage-181 |
| Leaderships ended by an election or a handover | 0.49 | 0 | 1.0 | 14.0 | storage-208 |
| Retransmitted TCP segments, % | 0.04 | 0.02 | 0.08 | 0.57 | storage-74 |
| Dropped frames/s | 44.4 | 43.0 | 49.6 | 248 | storage-1 |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| storage-47 | 24.3 | Retransmission, or no reply | **more work**: Received frames/s 30151 (median 18105); Reads/s of the hottest key 120 (median 22.4). **saturation**: New calls that it throttles, % 16.6 (median 0). **fault of a peer or a link**: Leaderships ended by an election or a handover 8.0 (median 0); Retransmission, or no reply, ms 1446 (median 3.6). **waiting for others**: Store: replication and sync, ms 95.7 (median 8.9). |
| storage-226 | 23.1 | Retransmission, or no reply | **saturation**: Reported queueing, ms 83.8 (median 18.0); New calls that it throttles, % 15.2 (median 0). **fault of a peer or a link**: Leaderships ended by an election or a handover 14.0 (median 0); Retransmission, or no reply, ms 1149 (median 3.6). **waiting for others**: Store: replication and sync, ms 78.8 (median 8.9). |
| storage-208 | 4.0 | Retransmission, or no reply | **saturation**: New calls that it throttles, % 46.1 (median 0). **fault of a peer or a link**: Leaderships ended by an election or a handover 14.0 (median 0); Retransmission, or no reply, ms 317 (median 3.6). **waiting for others**: Store: replication and sync, ms 113 (median 8.9). |
| storage-92 | 3.0 | Retransmission, or no reply | **fault**: Stalls of 500 ms or more, s in all 1.1 (median 0); Retransmission, or no reply, ms 229 (median 3.6). **slower machine**: Stolen by the host, % 58.4 (median 9.0); Threads runnable without a core, % of the cores 97.4 (median 35.3); Duration of a log sync, ms 14.9 (median 3.1). **waiting for others**: Store: replication and sync, ms 61.6 (median 8.9). |
| storage-17 | 2.6 | Retransmission, or no reply | **fault of a peer or a link**: Retransmission, or no reply, ms 403 (median 3.6). **waiting for others**: Store: replication and sync, ms 49.2 (median 8.9). |
| storage-181 | 1.7 | Retransmission, or no reply | **fault**: Stalls of 500 ms or more, s in all 0.51 (median 0); Slowest answer to a poll, ms 1649 (median 233); Retransmission, or no reply, ms 73.6 (median 3.6). **slower machine**: Stolen by the host, % 48.5 (median 9.0); Threads runnable without a core, % of the cores 71.5 (median 35.3); Transit: network, relays, receive queues, ms 226 (median 84.9). **saturation**: Reported queueing, ms 97.4 (median 18.0); New calls that it throttles, % 39.2 (median 0). **waiting for others**: Store: replication and sync, ms 146 (median 8.9). |
| storage-85 | 1.6 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 21.3 (median 9.0). **more work**: Writes/s of the hottest key 415 (median 0); Reads/s of the hottest key 792 (median 22.4). **waiting for others**: Waiting for other shards or locks, ms 222 (median 84.3). |
| storage-387 | 1.1 | Retransmission, or no reply | **fault**: no counters were received; Unanswered polls 3.0 (median 0); Retransmission, or no reply, ms 477 (median 3.6). **waiting for others**: Store: replication and sync, ms 39.8 (median 8.9). |
| storage-166 | 1.0 | Waiting for other shards or locks | **slower machine**: Stolen by the host, % 37.7 (median 9.0). **more work**: Writes/s of the hottest key 71.0 (median 0); Reads/s of the hottest key 140 (median 22.4). **fault of a peer or a link**: Leaderships ended by an election or a handover 8.0 (median 0); Retransmission, or no reply, ms 48.0 (median 3.6). **waiting for others**: Waiting for other shards or locks, ms 218 (median 84.3); Store: replication and sync, ms 46.8 (median 8.9). |
| storage-65 | 1.0 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 403 (median 0); Reads/s of the hottest key 938 (median 22.4). **fault of a peer or a link**: Leaderships ended by an election or a handover 6.0 (median 0). **waiting for others**: Waiting for other shards or locks, ms 187 (median 84.3). |
| storage-69 | 0.69 | Waiting for other shards or locks | **more work**: Writes/s of the hottest key 1044 (median 0); Reads/s of the hottest key 1990 (median 22.4). **waiting for others**: Waiting for other shards or locks, ms 191 (median 84.3). |
| storage-89 | 0.68 | Waiting for other shards or locks | **more work**: Requests/s 7292 (median 3859); Shards led 10.2 (median 6.2); Writes/s of the hottest key 289 (median 0); Reads/s of the hottest key 280 (median 22.4). **waiting for others**: Store: replication and sync, ms 56.5 (median 8.9). |
| storage-74 | 0.68 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 49.4 (median 9.0); Threads runnable without a core, % of the cores 83.9 (median 35.3); Duration of a log sync, ms 11.1 (median 3.1). **saturation**: Reported queueing, ms 77.2 (median 18.0); New calls that it throttles, % 29.6 (median 0). **fault of a peer or a link**: Leaderships ended by an election or a handover 4.0 (median 0); Retransmission, or no reply, ms 156 (median 3.6). **waiting for others**: Store: replication and sync, ms 51.5 (median 8.9). |
| storage-305 | 0.63 | Retransmission, or no reply | **fault**: no counters were received; Unanswered polls 4.0 (median 0); Retransmission, or no reply, ms 505 (median 3.6). |
| storage-379 | 0.61 | Retransmission, or no reply | **fault**: no counters were received; Unanswered polls 4.0 (median 0); Retransmission, or no reply, ms 173 (median 3.6). **more work**: Writes/s of the hottest key 1120 (median 0); Reads/s of the hottest key 1832 (median 22.4). **saturation**: Reported queueing, ms 71.0 (median 18.0). **waiting for others**: Store: replication and sync, ms 24.1 (median 8.9). |

302 more have differences, which the JSON lists.

#### Load processes

84 of 84 were measured, 0 of them for less than 80% of the time.

|  | Mean | p50 | p90 | Max | Highest |
|---|---|---|---|---|---|
| **Percent of the time of its cores; the means add up to 100** |  |  |  |  |  |
| Computing: user time without GC | 16.2 | 16.1 | 18.1 | 19.5 | process-14 |
| Computing: GC | 0.37 | 0.34 | 0.54 | 1.1 | process-46 |
| Sending: system time, also of disk calls | 6.7 | 6.7 | 7.2 | 7.5 | process-34 |
| Sending: interrupts | 3.9 | 4.0 | 4.4 | 4.8 | process-45 |
| Other processes, such as a tunnel | 13.4 | 14.6 | 17.6 | 20.7 | process-18 |
| Stolen by the host | 18.7 | 13.4 | 43.5 | 63.8 | process-46 |
| Idle while a thread waits for the disk | 0 | 0 | 0.01 | 0.01 | process-0 |
| Idle otherwise | 40.5 | 43.4 | 53.9 | 60.8 | process-68 |
| Unattributed | 0.16 | 0.08 | 0.31 | 2.7 | process-23 |
| **What a call waits for, ms** |  |  |  |  |  |
| Start delay in the load generator | 2.1 | 0.63 | 4.3 | 28.4 | process-46 |
| Admission and throttle | 28.5 | 28.6 | 31.9 | 44.3 | process-78 |
| Retransmission, or no reply | 103 | 103 | 117 | 133 | process-76 |
| Transit: network, relays, receive queues | 158 | 144 | 189 | 325 | process-46 |
| Queueing in the node | 51.5 | 51.6 | 53.3 | 54.8 | process-60 |
| Waiting for other shards or locks | 144 | 144 | 154 | 163 | process-23 |
| Store: replication and sync | 33.3 | 33.4 | 35.3 | 36.6 | process-31 |
| Between rounds: backoff, closure | 4.4 | 4.3 | 6.3 | 7.5 | process-30 |
| Unattributed | 0.86 | 0.34 | 2.2 | 8.1 | process-46 |
| **Other waits, work and faults** |  |  |  |  |  |
| Threads runnable without a core, % of the cores | 25.9 | 24.7 | 38.1 | 45.0 | process-7 |
| CPU time per call, µs | 654 | 653 | 706 | 762 | process-45 |
| Calls/s | 1781 | 1782 | 1789 | 1832 | process-46 |
| Retransmitted TCP segments, % | 0.07 | 0.02 | 0.18 | 0.68 | process-46 |

| Slowest | Percent of the time of slow and failed calls | Mostly | Differences from the median |
|---|---|---|---|
| process-72 | 1.6 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 31.2 (median 13.4); Start delay in the load generator, ms 3.6 (median 0.63). |
| process-46 | 1.6 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 63.8 (median 13.4); Start delay in the load generator, ms 28.4 (median 0.63); Transit: network, relays, receive queues, ms 325 (median 144). |
| process-76 | 1.6 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 36.3 (median 13.4). |
| process-78 | 1.5 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 53.4 (median 13.4); Start delay in the load generator, ms 16.3 (median 0.63). |
| process-52 | 1.4 | Retransmission, or no reply | none |
| process-75 | 1.4 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 38.4 (median 13.4); Start delay in the load generator, ms 4.2 (median 0.63). |
| process-7 | 1.3 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 56.8 (median 13.4); Start delay in the load generator, ms 13.5 (median 0.63). |
| process-40 | 1.3 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 39.9 (median 13.4); Start delay in the load generator, ms 3.7 (median 0.63). |
| process-82 | 1.3 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 45.7 (median 13.4); Start delay in the load generator, ms 2.8 (median 0.63). |
| process-30 | 1.2 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 49.6 (median 13.4); Start delay in the load generator, ms 10.5 (median 0.63). |
| process-77 | 1.2 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 38.9 (median 13.4); Start delay in the load generator, ms 3.3 (median 0.63). |
| process-34 | 1.2 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 28.2 (median 13.4). |
| process-44 | 1.2 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 54.7 (median 13.4); Start delay in the load generator, ms 8.3 (median 0.63). |
| process-62 | 1.2 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 32.2 (median 13.4). |
| process-41 | 1.2 | Retransmission, or no reply | **slower machine**: Stolen by the host, % 51.9 (median 13.4); Start delay in the load generator, ms 11.4 (median 0.63). |

7 more have differences, which the JSON lists.
