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
