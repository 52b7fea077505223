# The rate of a catch-up, and of returning leaders

## Problem

The return of a zone failed 5 to 18% of the calls [on 99 processes](zone-failover.md), and raised the p99 for 10 s [on 42 machines](zones-on-42-machines.md).
The suspects were the catch-up, the handovers, cold caches and the reconnections. One machine cannot separate them, because its processes share their cores and its packets cost almost nothing.

## Method

30 two-core VMs in three zones had 150 shards, 700,000 keys and cells of five. 320 clients on ten four-core VMs offered `boards` at 22,500/s. The nodes' event loops were 85% busy, and the normal p99 of a second was 250 to 600 ms.
Zone c was cut off and lost power, and started again 48 s later. A temporary build kept the leaders from returning for 22 s, which separates the two phases in time. Each row is one run, in this order, on the same VMs.
8,179,608 transactions were checked, with no violation.

| Phase | Variant | Failed calls | p99 of its seconds, ms | Duration |
|---|---|---|---|---|
| Catch-up | Fixed limits: 128 MiB/s of snapshots, 32 MiB/s of log | 45,056 | 1,312, 2,127, 2,605, 1,416, 588 | 4.5 s |
| | Follows the latency, from 16 MiB/s down to 8 | 0 | 947, 999, 926, 1,010, 387, 314 | 6 s |
| | **From 6 MiB/s down to 4** | 0 | 1,005, 536, 944, 588, 635, 665, 359 | 6 s for most shards, 11 s for all |
| Return of 50 leaders | A tenth of the sender's rate per second | 0 | 672, 1,062, 1,289, 861, 1,019, 928; and 1,094, 1,347, 933, 1,034, 575, 823, 743 | 7 s |
| | **One such step per 10 s** | 0 | Median 362, at most 795 | 40 s |

So the catch-up caused all failures. It tripled the commit latency of the senders, which already led half as many shards more. The connections were restored in the same seconds, and the paced runs failed nothing, so those are not the cause.

## Design

`catchup.Pacer` holds one rate per node, for the snapshots that it sends and receives, and for its log. Every 250 ms it compares the mean latency of the node's Raft commits with that before the catch-up.
It halves the rate if that has risen by a quarter, and otherwise adds a quarter. That latency includes the event loop, the disk and the follower of the quorum.

| Choice | Reason |
|---|---|
| A slow start | A start at the maximum overloads the node for the second in which the rate falls. An idle node starts at the maximum. |
| The baseline adapts only at the least rate | A latency with another cause must not slow a rebuild for long. At a higher rate, the baseline would learn the harm of the transfer. |
| The guarantees of progress stay | A follower still gets twice the appends, a late snapshot has no limit, and neither has one that commits wait for. |
| A node that catches up reports itself slow | Origins then choose another relay. Not measured alone. |

The price is a longer time with two replicas on a node without spare capacity.

A handover interrupts its shard for about 200 ms there, and a transaction uses several shards. Seven a second, of 150 shards, therefore decide the p99.
A node now gives leaders to a peer that has just caught up in one random sample of every 10 s, for a minute. My first version spaced all returns. That failed four tests of the balancer's model: it made more moves after a slow period.

## One machine

Nine nodes on four shared cores, 1,500/s, an absence of 30 s; one run each. The p99 of the first three seconds of the return fell from 107, 543 and 737 ms to 124, 108 and 78 ms, with the rates of the second row.

## 99 processes, and the entries in memory

`benchmarks/zones.sh` ran 99 nodes and 24 clients at 10,500/s on one 32-core VM, with faults of 20 s. With the pacer alone, the returns after a kill, a pause and a cut still failed 9.4%, 2.9% and 0.12% of the calls of 35 s, nearly all in their first 5 s.

I blamed the least rate, and lowered that of the log to zero beyond twice the appends. That changed nothing on 12 processes. A trace showed a backlog of 9,000 entries vanish in 0.75 s, while the leader read 90 KB per sample from its disk.
A leader keeps up to 1 MiB per shard in memory, which had no limit, and at this rate was the whole backlog. Entries before the last 128 now count too.

| 12 nodes on four shared cores, 1,500/s, a pause of 15 s; one run each | p50/p99 of the first three seconds of the return, ms |
|---|---|
| Pacer | 83/455, 173/858, 29/68 |
| A lower rate of the log | 83/389, 263/658, 26/540 |
| **Entries in memory too** | 82/207, 33/193, 33/88 |

## Second run on 30 machines

Other VMs ran the same load with all of the above and the fixes of [the loss](zone-failover.md#the-tail-on-separate-machines). Four of them lost about one core each to their hosts. The p99 of a quiet second was 220 to 450 ms, and in some seconds without any fault over 1 s.
I gave the machines back before the checker had printed its verdict.

| Fault | Failed | p99 of its first seconds, ms | Failed in the return | Worst p99 of the return, ms |
|---|---|---|---|---|
| Power loss, 60 s | 0 | 561, 1,648, 2,469, 2,744, 1,961, 300 | 2,230 | 2,490; above 700 for 14 s |
| Cut, 20 s | 4 | 1,467, 1,762, 2,613, 3,233, 1,380, 332 | 0 | 713 |
| Pause, 20 s | 0 | 856, 1,650, 2,605, 3,160, 1,465, 245 | 0 | 615 |

The bad return began with 157 ms of queueing on a slow sender, which later gave up all its leaders. Two changes followed, and neither has run on machines:

- A sender starts with one transfer instead of four, since each begins with a flush that has no limit.
- While a peer returns, no shard moves by load between the survivors. The log had 12 such moves in the first 7 s, and later ones that the spaced steps reversed.

## 99 processes again

c83fd853 has all changes above. Each fault ran once on a new cluster at 10,500/s, which was 60% of the peak of 69542e86; the peak was not measured again. The machine's 32 cores were 85 to 90% busy. 8,608,660 transactions were checked, with no violation.

| Fault | Normal p99, ms | Failed | Worst p99 from 5 s on, ms | Failed in the return | p99 of the return, ms |
|---|---|---|---|---|---|
| Cut, 20 s | 206 to 407 | 0 | 147 | 0 | 448, 716, 619, then at most 381 |
| Pause, 20 s | 289 to 1,811 | 0 | 181 | **7.8%** of 35 s | 587, 1,565, 2,257, 3,469, 3,754, then at most 722 |
| Kill, 10 minutes | 211 to 524 | 0 | 402 after the first 10 s, which had 503 | **2.2%** of 60 s | Up to 2,417 in the first 7 s, and 1,115 after 55 s |

**The target is met for every loss, and missed for two returns.** Both start with 33 nodes that reopen their disks and replay their logs at once, which a cut does not need. That takes the cores of the other nodes here:
on 12 processes, the returning third used 1.3 to 1.4 of four cores for a second, against 0.5 afterwards. On separate machines the return from a pause failed nothing. I did not isolate that cause on 99 processes.
The long absence also exposed [a defect of the controller](bug-returning-zone-declares-nodes-dead.md), which explains the late peak and some of the early copies. Its fix has not run on 99 processes.

## The cause on shared cores

I had blamed the returning nodes for taking the cores of the others. `benchmarks/zones.sh` now gives each zone and the clients a quarter of the cores, which tests that. 837aae11 ran a pause of 20 s three times each way, alternately, on 99 processes at 10,500/s.
The host withheld up to a third of the VM's time, and four runs failed calls before the fault. No answer was wrong.

| Cores | Wait for the host, s | Failed before the fault | During it | In 13 s of the return |
|---|---|---|---|---|
| Shared | 29; 256; 292 | 84%; **0**; 0.02% | 20%; **0**; 0.3% | 1.6%; **18%**; 12% |
| A quarter each | 82; 624; 406 | **0**; 66%; 4.9% | **0**; 30%; 3.1% | **1.2%**; 49%; 57% |

**So that guess was at most a part: with cores of its own, the return still had 1.2% refused,** all in its first 4 s. 36 processes on four cores reproduced it with 1.7% at 900/s, and 15 processes at 1,500/s failed nothing.
In a profile of 36, the survivors' core spent 10% of the first 3 s on TLS handshakes, against 0.3% before. No function of the catch-up gained 1%. That core was fully used throughout, and that run was overloaded before its fault.

The handshakes grow with the number of nodes per core, and a saturated core turns any added work into a queue. On [42 machines](hot-and-saturated-nodes.md#a-zone-on-42-machines), a survivor had about 5 per second, and the return failed 26 calls.
**The target for a return on 99 processes remains missed.**
