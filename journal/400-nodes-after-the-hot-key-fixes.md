# 400 machines again, after the fixes for hot keys

## Questions

[The first run with 1,000 clients](400-nodes-with-1000-clients.md) collapsed, and so left these questions open. [42 machines](hot-keys-on-42-machines.md) now hold the same hot keys, but have neither 39 cells nor the slowest of 400 VMs.

1. Do `boards` and `commits` now hold 300,000/s from 1,000 clients? If not, which rate do they hold?
2. Does this code still hold 300,000/s from few clients, as f85980f did?
3. What do a cut-off shard, the loss of a zone and an upgrade cost at a rate that holds?

**No target was met. 300,000/s from 1,008 clients failed 11%, and later 37%.** No answer was wrong.
These VMs were far slower than the first run's: the null system lost 1.2% or more of the same load. So the run does not tell what the code does on machines that have their two cores.

## Method

ca143ea5, with the layout and settings of the first run, through [benchmarks/multi-machine](../benchmarks/multi-machine/README.md). Each row is one run, in this order. Latencies are p50/p99 in ms, and the timeout is 5 s.
[The CSV file](400-nodes-after-the-hot-key-fixes.csv) has each second. The load pauses between two rows until its calls have ended.

| Machines at 300,000/s | Busy cores, median | Cores withheld by the host: median; 90th percentile; most |
|---|---|---|
| 400 storage VMs with two cores | 1.37 | 0.20; 0.61; 1.34 |
| 84 load VMs with five cores | 2.66 | 0.47; 1.75; 3.20 |

**75,479,606 transactions of three clusters were checked, with no violation.** Every key of the second and third was read back. I interrupted the load of the first, so it had no read-back, and 2,249 of its observations were checked only in part.

## Results

| Offered | Seconds | Done | Commit | Read | Failed | Target |
|---|---|---|---|---|---|---|
| `boards` from 84 library clients: 150,000 | 4 | 140,084 | 230/1,270 | 144/1,833 | 0.07% | |
| 300,000 | 15 | 283,108 | 335/2,621 | 238/2,012 | 2.6% | |
| Null system, 300,000 from 1,008 clients; twice | 5 each | | 205 and 178; p90 813 and 706 | 129 and 111 | 1.3% and 1.2% lost, so no p99 | 1.5 times its p99 |
| `boards` from 1,008 clients: 150,000 | 5 | 142,180 | 275/1,240 | 165/1,312 | 0.001% | |
| 225,000 | 5 | 196,949 | 360/2,169 | 268/2,249 | 0.2% | |
| **300,000** | 20 | 248,898 | 714/4,555 | 597/4,526 | **10.7%, and rising** | 0.01% for 6 minutes |
| Then 249,000 | 10 | 162,341 | 890/4,755 | 667/4,780 | 22% | |
| 201,000 | 10 | 135,935 | 950/4,690 | 727/4,768 | 20% | |
| 150,000 | 10 | 139,443 | 467/2,433 | 338/3,037 | 0.27% | |
| 99,000; latencies of the median second | 214 | 98,641 | 214/706 | 112/645 | 0.13%; 0.6% in the worst 10 s | |
| A new cluster, after the ablations below: 300,000 | 16 | 170,736 | 985/4,788 | 756/4,731 | 37% | 0.01% |
| `commits`, 99,000 | 20 | 95,935 | 383/2,449 | | 0.24% | 0.1% at 300,000 |
| 99,000, a shard cut off for 35 s, and all clients replaced within 40 s; healthy shards | 42 | 96,106 | 261/3,135 | 158/3,258 | 1.0% | 0.1% at 300,000 |
| 99,000; zone c cut off and without power for about a minute | 105 | 97,921 | 316/2,820 | 199/2,890 | 0.77% | 0.1% at 300,000 |
| 399 nodes of 0.4.0, upgraded zone by zone at 99,000 from 84 clients of 0.5.0 | 75 | 79,744 | 395/4,649 | 261/4,180 | 19% | 0.01% |

600,000/s was not run, since half of it failed.

- **The cut-off shard.** The sampled errors all named keys that were blocked waiting for it. Most came in the first 12 s of the cut. Clients were replaced within their processes.
- **The zone.** About half of the failures came in the 8 s after its loss, and most others were refusals in 12 s of its return. It needed no operator. In between, the p99 was 1.0 to 2.4 s.
- **The upgrade.** The old nodes already failed 4 to 14% in the two seconds before the first restart. Failures then reached 90% in single seconds, and took 23 s after `upgrade finalize` to end. `wait-stoppable` accepted each zone within 3 s.
  So the procedure works at this size, but not at a load that the old release barely holds.

## Causes

Per node. Counts are means, and the utilization is the median.

| | 300,000 from 84 | 300,000 from 1,008: seconds 6 to 9 | 18 to 21 | 201,000, afterwards |
|---|---|---|---|---|
| Requests/s | 6,275 | 6,263 | 7,367 | 6,214 |
| Writes to sockets/s | 3,201 | 5,135 | 4,690 | 4,801 |
| Utilization of the loop | 0.76 | 0.87 | 0.97 | 0.98 |
| Queueing in ms: median; 95th percentile | 13; 45 | 31; 109 | 51; 249 | 53; 213 |
| Aborted versions/s | 38 | 247 | 686 | 423 |
| Prepares with a required order (N7) per second | 240 | 324 | 0 | 2 |
| Writes paused for a read (V5) per second | 24 | 23 | 235 | 239 |
| Nodes that throttle | 0 | 19 | 83 | 73 |
| Nodes that ask not to relay | 115 | 107 | 180 | 209 |
| Nodes without a shard; most shards on one | 30; 13 | 25; 11 | 28; 10 | 28; 14 |

1. **The median node is saturated, and no longer only the hot ones.** The first run collapsed from the hot keys within 4 s, and this one degraded over 20 s. Small clients cost three fifths more packets, and the tunnel takes about half of a VM.
2. **Latency still makes work.** Once the tickets are late, N7 ends, readers pause writers, and attempts abort. That state sustained itself at 201,000/s, although 225,000/s had passed a minute earlier. The throttle did not end it.
3. **Half of the nodes declare themselves slow.** `Node.IsSlow` is true for every node that accepts no further leaders, and clients then leave it as a relay. Even at 99,000/s, 150 to 200 did.
   Unused connections stay open, and a node's count rose from 330 to 820 in 155 s, probably because clients kept changing relays. On 42 quiet VMs only 3 to 5 nodes were avoided.

## Ablations that decided nothing

I stopped the long row to test the third cause, with a patch that is not kept. Each row restarted all nodes, and offered 300,000/s from 1,008 new clients for 16 s.

| Build, in this order | Failed | Avoided relays | VMs that lost over 0.8 cores | Commit at 9,000/s, just before |
|---|---|---|---|---|
| Unchanged; the row of 20 s above | 11% | 96 to 180 | 24 | 59/330 |
| Relays ignore `IsSlow`, and no balancing by request rate | 17% | 6 to 10 | 15 | 62/230 |
| Relays ignore `IsSlow` | 28% | 1 to 11 | 25 | 73/361 |
| Unchanged | 37% | 92 to 216 | 36 | 79/584 |

The two unchanged runs differ by more than the builds do, and even the nearly idle latency drifted. The last two rows also began just after a restart with data. So I changed no default. The avoidance is not the cause of the overload, since that came without it too.

## What to try next

- Record the null system beside each row, and return VMs on which it loses calls. It ran only once here, and I read its result after the trials.
- Keep the tickets timely on saturated nodes, so that an overload does not turn N7 off.
- Make a relay's slowness relative to its cell, as its heat is, and close unused connections.
