# What background work adds to the latency

## Problem

In [an earlier run](large-data.md#results), the commit p50 rose from 25 to 50 ms for minutes after status collection began, and the p99 was 150 ms. I suspected the deletions and the merges.

## Method

The machines are [the same kind](large-data.md#method), with 15.7 GB and 750 transactions/s per node. An experimental build, which was not kept, logged the latency of each commit and every step
above 8 ms, and switched variants every few seconds. A sampler logged each VM's steal time.

## The median follows the hosts

| Variant, in alternating windows of 3 s; 30 s each | Commit p50, p99 (ms) |
|---|---|
| Unchanged | 27.7, 61 |
| Neighboring keys share a read. All rows below include this. | 28.8, 76 |
| No merges | 28.9, 74 |
| Almost no scans of the data records | 28.8, 71 |
| No wait of the loader | 28.9, 73 |
| The sync beside the loop | 28.4, 88 |
| An eighth of the log's tail in memory, to shorten the collector's mark phase | 27.6, 72 |

On a later and faster build, the p99 was 52 ms with the loader's wait of 2 ms, 70 ms with 0.6 ms and 64 ms with none, over 40 s each.

No variant moved the median, and a p99 of 30 s depends on a few events. But in the same run, the median of 10 s went from 24 ms at a steal time of 1% of a core to 38 ms at 11%.

A run of 21 minutes had the default ID retention, so the deletion of its own status records began after 10. The p50 of each minute was 30 to 45 ms before that, and 25 to 34 ms after. A linear fit over its 240 windows of 5 s:

| Term | p50 (ms); R² 0.75 | p99 (ms); R² 0.14 |
|---|---|---|
| Constant | 24.3 | 62 |
| Per 1% of a core of steal time on the storage VMs | 1.24 | 1.9 |
| Status deletions at their normal rate | 0.0 | -0.7 |
| Per MB/s of merges; one merge writes about 12 | 0.14 | 1.1 |

So **status collection does not show**, and [suspending it](cold-key-designs.md#status-records-that-expire-without-deletions-c7e79d6) gains nothing. The earlier run had steal times of up to 40% of a core, which explains a
doubled median, but I cannot prove that afterwards. The median is so sensitive because the event loop's thread is occupied for 89% of the time, 35% of it in the sync.

By the fit, a merge adds about 2 ms to the p50 and 13 ms to the p99. The alternating windows showed neither, so the effect is near the noise of these machines. The nodes merged different shards at different times.

## The tail

| | Cached, 77 s | Large, 683 s |
|---|---|---|
| Commit p99 (ms) | 43 | 79 |
| The same without the commits that overlap a garbage collection | 42 | 72 |
| Commits that overlap one, on any node | 1.8% | 3.4% |
| Their part of the slowest 1% | 26% | 48% |
| Median length of a mark phase (ms) | 29 | 47 |
| Mean steal time (% of a core) | 0 | 4 |

The p99 of 150 ms did not come back, and the heap had 210,000 objects instead of 780,000. That is the gain of `9f38307`, although not from a pair of runs.
The collector now costs 9% of the p99. Its idle workers take both cores, and Go has no setting for them. I made the log's 450,000 entry locations free of pointers (`f99126c`; not isolated), and built neither of these:

- Collections at the same wall clock times on all nodes. They would have to be more frequent, so by calculation they gain about 4%.
- A heap limit above three quarters of the memory. A node of the user's size has gigabytes between its live heap and its limit, and collects every few minutes.

## The stall at saturation

It did not recur in 13 minutes at saturation, in which the slowest second completed more than 3,000 transactions, and no step of the loop, the loader or the log took 250 ms.
By reading, I found one path that fits "all nodes idle for 2 to 3 s". An applier whose table is full waited for the flush in progress. It then started another even if there was room again, and that one could pause for 1 s.
One stopped shard soon holds all of the benchmark's transactions. The applier now flushes only if the table is still full, and without pauses (`b477e26`). I could not reproduce the stall with tiny tables, so **the cause is not proved**.

## A rebuild at saturation

A node lost its disk while 12,000 transactions/s were offered, and the others' disks were 92% full. All 15 replicas voted 161 s after its start. Two transfers needed a second round, and most others
were followed by [a transfer of the changed keys](restart-time.md). The cluster did 4,500 to 6,300 transactions/s meanwhile, instead of 10,000. That run was not checked.
