# Callers whose throughput latency bounds

## Problem

With 32 callers in a closed loop, Jubilee did 0.55 of PostgreSQL's transactions, and 5% fewer than 8b23ec4e. The nodes made those callers wait for the [admission interval](paced-admission.md) while most cores were idle.
Their rate is above the 750/s per node at which the interval pays, so no threshold on a node separates the two loads.

## Timelines

Every process traced its events with one clock, and a script followed each call's last reply backward. `boards` on six nodes, an idle 32-core VM. Cells are means in µs over 0.5 s.
A round has five shards on average and waits for the slowest, so its time in the node exceeds the mean of one append or check.

| Step | One caller | 32 callers, no interval | 32 callers, also polling | 4,500/s, interval of 2 ms |
|---|---|---|---|---|
| Prepare: to the node; in it; back | 293; 1,025; 52 | 456; 2,777; 380 | 400; 2,057; 281 | 1,192; 2,074; 243 |
| Commit: the same | 68; 602; 56 | 286; 1,950; 309 | 208; 1,515; 235 | 964; 1,564; 226 |
| Waking the caller | 35 | 147 | 215 | 75 |
| **A commit** | 2,147 | 6,318 | 4,923 | 6,355 |
| An append: to the follower; its log; back | 202; 450; 136 | 424; 886; 313 | 311; 708; 242 | 334; 672; 231 |
| One write of a log | 355 | 503 | 406 | 439 |
| Read: to the node; in it; back | 195; 315; 49 | 484; 1,503; 371 | 411; 1,228; 264 | 1,204; 1,151; 248 |
| An ownership round | 220 | 780 | 628 | 632 |
| **A read** | 582 | 2,530 | 2,137 | 2,739 |
| Utilization of a node's loop | 26% | 76% | 82% | 46% |

**The floor.** A commit has eight hops and two syncs, and a read four hops. A hop between polling threads takes about 25 µs, and six writers on this disk get 0.42 ms per sync. That is 1.0 and 0.1 ms.
But 32 callers load the loops, and then a hop takes 250 to 400 µs: it waits for the rest of the sender's cycle and of the receiver's. A transaction takes about 600 µs of the six loops, so they saturate near 10,000/s with batches of this size.
PostgreSQL's 11,400/s are therefore beyond one loop thread per node.

## Design

**The client finds out.** The number of calls in progress has a variance equal to its mean if arrivals are independent, whatever the latency. For a fixed set of callers, variance over mean is the share of their time between calls.
One minus that share is the elasticity of their throughput to latency. Below 0.25 in one of the last two windows, the client sets a flag in its keepalive frames. 0.4.0 ignores that byte.
[A later section](#callers-behind-a-coordinator) replaces that statistic. The time between a result and the next call, which I considered first, includes the network of a coordinator's callers, and is always short at a high rate.

**The node follows the majority.** If three quarters of its frames come from such clients, its loop has no interval for 200 ms, and polls for 600 µs after each cycle. Relayed requests do not count as flagged.

- Above half a core of work, a *second driver* polls and runs cycles too, if the node has more than two cores. Input then seldom waits for a cycle in progress. Overlapping cycles do that too, but wake a thread for each.
- A saturated loop has no idle time to spend, and keeps its intervals.
- Polling ends while it loses more than 10% of the time to other threads, because a thread that sleeps gets its core back sooner.

## Each change by itself

Switches in one running cluster, three rounds of 1 s. Cells are medians. CPU is µs per transaction on the nodes and in the client.

| 32 callers | Transactions/s | CPU | Commit; read p50, ms |
|---|---|---|---|
| Before | 5,966 | 557 + 213 | 7.4; 3.0 |
| An interval of 1 ms | 6,433 | 648 + 215 | 6.7; 2.8 |
| No interval | 6,716 | 719 + 207 | 6.3; 2.4 |
| Also: nodes poll | 7,556 | 745 + 208 | 5.6; 2.2 |
| Also: the client polls | **8,237** | 766 + 288 | 5.1; 2.0 |
| No interval, and the client waits in the kernel | 6,570 | 726 + 214 | 6.4; 2.5 |
| No interval, and all cycles overlap | 7,983 | 1,355 + 249 | 5.8; 1.9 |

| One caller | Transactions/s | CPU | Commit; read p50, ms |
|---|---|---|---|
| Before | 708 | 2,571 + 1,104 | 2.08; 0.58 |
| Nodes poll for 300 µs | 1,020 | 4,176 + 852 | 1.52; 0.33 |
| For 1 ms | 1,105 | 5,113 + 844 | 1.45; 0.28 |

8b23ec4e took 5,400 µs on the nodes for that caller. [Two earlier attempts](cycle-pacing.md#what-did-not-help) at polling had gained nothing. I did not find out why.

The next series ran on a slower VM, where 8b23ec4e did 4,832/s with 32 callers.

| 32 callers | Transactions/s | CPU | Commit; read p50, ms |
|---|---|---|---|
| The flag is ignored | 4,754 | 836 + 269 | 8.9; 3.7 |
| No interval, and polling | 6,420 | 1,051 + 341 | 6.4; 2.4 |
| That, but the client does not poll | 6,306 | 954 + 250 | 6.7; 2.5 |
| That, and the client's driver first lets the woken callers run (kept) | 6,965 | 913 + 257 | 6.0; 2.3 |
| That, and cycles overlap from half a core | 6,723 | 1,616 + 373 | 6.6; 2.4 |
| That, and a cycle starts the sync and sends before the agents run | 6,645 | 1,099 + 353 | 6.5; 2.4 |
| That, and no lazy follower | 6,776 | 1,419 + 323 | 6.4; 2.5 |
| **That, and a second driver** (kept) | **9,231** | 1,128 + 288 | 4.8; 1.6 |
| That, and three drivers | 8,466 | 1,510 + 298 | 5.3; 1.8 |

Each "that" is the second row. With 128 callers, the first, second and eighth variants did 12,293, 14,196 and 17,789/s.

## Callers behind a coordinator

I had expected the variance to cover the callers of a coordinator. **That was wrong:** gRPC and JSON kept only 0.68 and 0.69 of the library's rate with 256 callers. With the flag forced on, gRPC did 7,593 to 8,302/s with 32 callers instead of 5,139 to 6,311.
In a coordinator, the median of variance over mean was 0.27 to 0.36 with 4 callers, 0.39 to 0.51 with 32, and 1.2 to 3 with 256. The hop takes a fifth of a caller's time, and calls arrive and end in batches. So no threshold separates such callers from independent arrivals, which have 1.

The meter now compares samples of four calls per caller, which average out the batches. The mean number of calls in progress is the throughput times the latency. With independent arrivals it therefore varies at least as much as the throughput, whatever the batches.
These are the medians of that ratio over periods of 2 s, in traces of three nodes on four saturated cores:

| Load | Library | gRPC | JSON |
|---|---|---|---|
| Open loop | 2.2 to 2.3 | 1.6 to 2.1 | 1.4 to 1.8 |
| Up to 32 callers | 0.03 to 0.06 | 0.28 to 0.51 | 0.21 to 0.61 |
| 256 callers | 0.01 | 0.30 to 0.56 | 0.63 to 2.0, in few windows |

The threshold is 0.6. In the unit test's model with ten times the calls, windows of 8 samples flagged independent arrivals for 1 to 6% of the time, and those of 12 for at most 1%.

An idle 32-core VM, `boards` with 20,000 keys, three alternating, checked runs of 2.5 s. Cells are transactions/s, and the median's share of the library's. The host withheld CPU time from the last run of 545a668a.

| Callers | Interface | 8b23ec4e | 545a668a |
|---|---|---|---|
| 32 | Library | 6,248; 6,145; 6,130 | 9,838; 10,309; 7,123 |
| | gRPC | 5,210; 5,436; 5,366 (0.87) | 8,347; 8,716; 4,448 (0.85) |
| | JSON | 5,065; 5,112; 5,297 (0.83) | 7,286; 7,881; 7,245 (0.74) |
| 256 | Library | 22,355; 23,690; 24,345 | 27,409; 29,677; 20,841 |
| | gRPC | 21,698; 22,334; 22,018 (0.93) | 23,413; 24,405; 14,703 (0.85) |
| | JSON | 19,500; 19,706; 20,143 (0.83) | 21,828; 22,654; 20,582 (0.80) |

Both are now faster than in the release. Their share is still lower, because the hop costs the same 0.6 to 0.9 ms while the library's calls have become shorter.
