# Large data under the event loop

## Problem

[Sorted runs](sorted-runs.md) missed the targets for the peak, the p99 and the bytes of a commit. At `7acaae7`, large data had a commit p99 of 92 and 145 ms on two sets of VMs, and
a peak of 5,604 and 6,045/s. Cached data had about 50 ms and 12,500/s.

## Method

Three VMs with two cores hold 24 million keys, or 15.7 GB each, under a memory cgroup of 1,440 MiB. A fourth runs `boards`; [the sizing guide](../docs/deployment.md#data-beyond-memory) has the command.
*Cached* is the same with 600,000 keys. The VMs share their hosts, steal time reached a fifth of their two cores, and their disks hold only 24 GB.

Two equal runs differed by more than most changes. So an experimental build, which was not kept, switched each change on and off every 8 s during one run. The table has the means of 3 to 6 windows
per variant. Its p99 is the mean of the p99 of single seconds.

## Changes

| Change | Peak, without and with | Commit p50 and p99 at 750 per node (ms), without; with | Kept |
|---|---|---|---|
| Flushes and merges with `O_DIRECT` | 6,106; 6,828 | 41, 88; 43, 98. Then 37, 78; 34, 76 | Yes |
| No merges at all, as a bound for the above | 6,106; 6,924 | 41, 88; 34, 86 | |
| [Patches](uncached-writes.md) | 6,402; 6,827 | 41, 88; 38, 85 | Yes |
| `GOMAXPROCS` 4 instead of 2 | 6,106; 6,616. Then 6,827; 7,096. Cached: 10,657; 11,567 | 41, 88; 35, 93. Then 34, 76; 33, 82. Then 34, 88; 30, 84. Cached: 20, 45; 21, 49 | Yes |
| The sync always beside the loop | 6,106; 5,598 | 41, 88; 43, 97. With 4 threads: 30, 84; 29, 77, but 10% more CPU, and 20% more on cached data | No |
| No wait of the loader | 6,106; 5,652 | 41, 88; 39, 92 | No |
| Log writes with `O_DIRECT` (`3249144`) | 6,827; 6,908 | 34, 76; 35, 77. With 4 threads: 30, 84; 28, 82 | No: a lagging follower would always be served from the disk |
| Reads aligned to 512 B (`3249144`) | 6,827; 6,779 | 34, 76; 37, 79 | No |
| No periodic scan of the data records, as a bound | 6,827; 6,664 | 34, 76; 34, 76 | |
| `GOGC=45`, which keeps the heap below its limit. Windows of 24 s. | | 46, 120; 45, 124 | No |

These were not isolated:

- **False positives.** After a direct read of a block without the key, the loader read that block again and then the next, each by itself. The batch now continues.
- **Merges on a full disk.** With 4.7 GB free, shards merged at a ratio of 0.3, and a node wrote up to 79 MB/s at the peak. They now merge at 0.5 to 0.6. A shard with too many runs merges 16 of them, not all.
- **The sort of a flush** ran for up to 93 ms without a pause. It now uses the background budget.

## The garbage collector makes the tail

I expected merges to cause the p99, but it stayed without them. A log of every step above 12 ms showed clusters of slow steps during the 300 ms before the end of each collection. I then blamed the return of
pages at the memory limit, which `GOGC=45` disproved.

The 30-minute run showed the cause. Its quiet seconds had a p99 of 32 to 45 ms, as with cached data, but its worst ones rose from 110 to 250 ms over 12 minutes. A heap profile had 46,000 idle keys in the agents, with
most of the 780,000 objects, and the collector took 9% of the node's CPU. Every key with a field could use the agents' whole cache, and large data has enough small access lists to fill it.
Keys with up to 32 entries now share the small cache of plain values (`9f38307`). **That change came after the 30-minute run had started, and its gain is not shown.** In one pair of 70 s runs the
commit p99 was 152 ms before it and 134 ms after, but the cache was not full in the first, and the second had more merges and a p50 of 39 instead of 30 ms.

## Results

These are of `a6da1f6`, apart from its last rebase, one run each. The cached run lacks the last commits before it. The 30 minutes began when merges of all runs were due, and the peak followed them.

| Figure | Cached | Large | Target |
|---|---|---|---|
| Peak | 12,438/s | 6,443/s, or 52% | 60%: **missed** |
| 750 per node: failures | 0 | 0 in 4.0 million | Met |
| Commit p50, p99 (ms) | 18, 47 | 31, 150 | 1.5 times the p99: **missed** |
| Windows of 10 s above twice the p99 | | Not computed. In 8 of 180, some second had a p99 of 300 to 402 ms. | Not shown |
| Bytes per commit | 34 KB | 54 KB | 25 KB: **missed**, and [out of reach](uncached-writes.md#the-target-of-25-kb) |

Before any merge of all runs was due, the peak was 7,736 to 8,344/s. That is not a steady state. The p50 rose from about 25 to 50 ms two minutes after status collection began, and took eight minutes to fall to 30. I did not
separate that from merges and steal time. [The sizing guide](../docs/deployment.md#restarts) has the restarts.

The checks of 10.0 million transactions on these VMs, and of 7.9 million on the other set, found no violation. They cover the experiments and restarts too.
Two power losses of all nodes, with 1.8 GB under `GOMEMLIMIT=256MiB` and `--purge-interval 2m`, hit direct merges and patches. No replica
needed a snapshot, and the read-back of all 2.8 million keys found no violation.

## Results after [the work on the tail](background-latency.md)

These are of `b363945`, on one set of VMs, one run each. The large data had been written by `76ff07d`, and its nodes had been mostly idle for the 35 minutes before. They merged 8 to 10 shards each during the run, where a steady state has 8 or more.

| Figure | Cached, 80 s | Large, 30 min | Target |
|---|---|---|---|
| Peak | 14,077/s | 10,092/s, or 72% | 60%: met |
| Failures | 0 | 0 in 4.0 million | Met |
| Commit p50, p99 (ms) | 22.0, 48.7 | 24.9, 58.8 | 1.5 times the p99: met at 1.21 |
| Commit p99 of the worst 10 s (ms) | 55.5 | 172.5 | Twice the run's p99: **missed** at 2.9 |
| Bytes per commit | 32 KB | 49 KB | 25 KB: [**missed**](cold-key-designs.md#where-the-bytes-go) |
| Mean steal time of the three VMs (% of a core) | 7 | 3 | |

- **The steal time favors the ratio of the p99.** On the second set, at a quiet time and near `f99126c`, large data had 47 ms over 58 s, and cached data 29 ms over 40 s. That is 1.6 times, and a miss.
- That peak lasted 70 s. Nine minutes at saturation on the second set, with merges at their steady rate, gave about 9,900/s, or 68% of its cached 14,639/s. I changed little that could raise this ratio from 52%: `9f38307` and the work
  on the request path are in it, and the earlier run had more steal time.
- Ten single seconds had a p99 above 125 ms, and three of them 192 to 252 ms. No storage VM had a steal time above 30% of a core in any second. This build logged no steps, so **their cause is unknown**.
  In the earlier run of 21 minutes, the worst window was 1.6 times the run's p99.
- The mean of the seconds' p50 was 21 to 30 ms in each minute, with no step when status collection began. No leader moved for load.

The check of 10.1 million transactions, which covers the earlier experiments on these VMs, found no violation.

## Open

One run at saturation completed nothing twice in 225 s, for about 2 and 3 s. No leader changed, and all nodes were mostly idle. I did not find whether the client, the tunnel or a disk had stalled.
It [did not recur](background-latency.md#the-stall-at-saturation).
