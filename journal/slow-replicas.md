# A slow disk, a slow follower, and round trips

## Problem

Three targets need faults that one machine cannot give: a p99 within 1.5 times normal with one slow disk, the same with one slow follower, and at low load
a read in 2 network round trips and a commit in 2 replicated writes.

## Method

Commit b03bc63 (not kept) ran on two-core VMs with a base round trip of 2 ms or more. The VMs share their hosts, so only the ratios mean much. Each row has three runs, alternated
with the other rows of its table. A fault was set before its run's 2 s warm-up, so the figures exclude its onset. No transaction failed, and the 247,085 checked ones had no violation.

```sh
jubilee bench --config cluster.yaml --workload boards --keys 40000 --rate 2000 --warmup 2s --duration 8s
```

## One slow disk

12 storage nodes and 60 shards, at 2,000 transactions/s. Each run capped another node, which led 5 shards before and after it. At 20 IOPS a synced write of 4 KiB took 390 ms.

| Disk | Commit p99 (ms) | Read p99 (ms) | Ratio of the medians, commit and read |
|---|---|---|---|
| Normal | 40.3, 34.0, 44.5 | 23.4, 19.2, 25.4 | |
| 20 IOPS | 42.4, 39.1, 41.9 | 24.1, 22.4, 22.3 | 1.04, 0.96 |
| 400 IOPS | 35.6, 39.6, 39.9 | 19.0, 21.4, 20.9 | 0.98, 0.89 |

The target is met. Runs of 10 s do not show what happens once the slow node's flushes fall far behind.

## One slow follower

3 storage nodes and 2 shards, at 600 transactions/s. The third node led nothing and followed both shards, so every transaction involved it. All that it sent was delayed.

| Delay | Commit p99 (ms) | Read p99 (ms) | Ratio of the medians, commit and read |
|---|---|---|---|
| None | 26.0, 24.5, 26.1 | 15.5, 13.4, 13.4 | |
| 30 ms | 26.7, 26.5, 29.6 | 13.2, 11.8, 13.4 | 1.03, 0.98 |
| 200 ms | 23.7, 27.8, 20.8 | 11.5, 13.5, 9.6 | 0.91, 0.86 |

The target is met.

## Round trips

12 storage nodes, at 50 transactions/s through the library, for 3 s after a warm-up of 1 s. Delaying only the client's links separates its round trips from those between replicas.

| Added round trip of 40 ms | Read p50 (ms) | Commit p50 (ms) | Added round trips, read and commit |
|---|---|---|---|
| None | 7.1, 7.7, 7.3 | 14.5, 16.2, 15.5 | |
| Between the client and the nodes | 47.2, 48.0, 47.6 | 94.6, 97.2, 96.2 | 1.0, 2.0 |
| On every link | 87.6, 88.3, 88.0 | 175.6, 177.3, 176.5 | 2.0, 4.0 |

A read takes one round trip from the client and one between replicas. A commit takes two from the client and two between replicas, which are its two replicated writes. Both targets are met.
The commit p99 in the last row, 267 to 283 ms, matches a read followed by a commit, which 10% of the workload's commits are.
