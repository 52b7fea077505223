# A slow sync is not a queue

[Service times](service-times.md) has replaced this design.

## Problem

A shard [reports](reported-queueing.md) the excess of its store latency over twice the normal one. When all syncs slowed from 1 to 50 ms, six nodes at half their peak refused 57 to 62% of the calls
for 35 s, on a third of their CPU. The same disks refused none if they were slow from the start. With one zone down, one slow disk caused 43 to 63%.

## Design

A node times its log syncs, and its frames carry the result from cluster version 5. A leader takes the slowest disk of its fastest live quorum. A write waits for about 1.5 such syncs,
and that is now a lower bound of its normal latency. Clients are unchanged. Load must not raise the measured time, or an overload would hide itself:

| Cause of a longer sync | Correction |
|---|---|
| A larger batch | Its size at 16 MiB/s is subtracted. |
| A busy node notices the end late | The processor delay of [leader balancing](leader-balancing.md) is subtracted. |
| A single stall | The least of three syncs counts, up to 250 ms. |

These corrections have a unit test, but were not measured one by one.

| Rejected option, not built | Reason |
|---|---|
| Relearn the normal latency sooner | A real queue would count as normal sooner too. |
| Report only the waits that a node can time | It [cannot see its sockets](node-admission.md#options). Subtracting a known service time keeps the unknown part a queue. |
| Only the leader's own sync | With a zone down, a follower's disk decides. |

## Measurements

Six nodes and 16 clients shared four cores of a busy host. The builds alternated. Cells cover the 20 s after the slowdown, with checked `boards` at 1,500/s.
A seccomp filter delayed each `fsync` and `fdatasync`. The build preceded the asynchronous log writer, whose commits that filter delayed much less.

| Syncs | 0.4.0: failed | Now: failed | Commit p50, ms |
|---|---|---|---|
| 50 ms | 16.4, 12.6, 4.9, 8.7% | **0, 0, 0** | 264-306, now 222-232 |
| 100 ms, one run | 74% | 0.43% | 441, now 500 |
| 50 ms on one node, and a zone is down; one run | 30% | **0** | 181, now 182 |

In the model, syncs of 150 ms got 1,676 of 4,000 calls refused without the sync time, and none with it (`TestLoadIsNotRefusedWhenSyncsBecomeSlower`).

Later, a filter also hid each asynchronous append's completion until its delay had passed. Over the 25 s after a slowdown to 50 ms, 0.4.0 then failed 3.2%, and this release none in two runs, at a commit p50 of 220 to 244 ms.

## Cost in an overload

At twice the model's capacity with syncs of 50 ms, 1,596 to 1,651 of 3,600 calls were done, against 1,609 to 1,698 without the sync time. The median rose from 389-428 to 456-486 ms,
and no call timed out (`TestOverloadIsRefusedAlthoughSyncsAreSlow`).

**A real overload first looked like a regression.** These are single runs.

| Offered | Syncs | 0.4.0: done per second; commit p50 | Now |
|---|---|---|---|
| 9,000/s | 1 ms, first 5 s | 3,749; 2.8 s | 3,217; 3.1 s |
| | 50 ms | 2,166; 0.4 s | 3,981; 2.4 s |
| 20,000/s | 1 ms | 116; 5 s | |
| | 50 ms | 2,636; 0.4 s | 3,306, and 429 in another run; 5 s |

So 0.4.0 collapses on fast disks too, and its wrong refusals had protected it on slow ones. A node's processor delay was only about 5 ms, so the queue was probably in the
load generator, which shared the cores. That weakness remains.

## Not reached

Slower links and outside stores report no service time, so [they still cause refusals](bug-slowdown-refuses-light-load.md), and the relearning stays. The next step is to add the baseline round trip of the
quorum's links, which each node already measures.
