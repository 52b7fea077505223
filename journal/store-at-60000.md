# The store's share at 60,000 transactions per second

## Problem

`boards` held the latency limits at 60,000/s for 8 s, but not for 30 s. I suspected flushes, compactions and new log segments.

## What stalls

A build logged each step of the store that took over 4 ms. Two runs of 30 s on an otherwise idle 32-core VM; cells are the count on all six nodes, and the maximum in ms.

| Variant | Wait for the host, s | Per core | Commit, read p99 (ms) | Raft loop iteration | Log sync | New segment | Flush | Compaction |
|---|---|---|---|---|---|---|---|---|
| Segments of 16 MiB | 0.9 | 2,745 | 38, 20 | 62; 10 | 247; 9 | 158; 14 | 351; 112 | None |
| Segments of 64 MiB | 10 | 2,603 | 65, 38 | 213; 28 | 768; 13 | 36; 29 | 351; 122 | None |

The guess was wrong. Flushes run beside the loop, and no step of the store explains a tail of 50 ms. The run on a quiet host met the limits. In the other,
steps without I/O were slow too, which points to the host. Larger segments showed no gain, and were not adopted.

**No compaction runs within 30 s.** A shard is flushed every 7.7 s, so the first is due after about 70 s. Its effect on latency is unknown: two runs of 85 s on a busy
machine were too noisy to tell. They did show one stall of the store's own. Doubling a table's slots blocks its shard, for 10 to 20 ms on the idle VM, where it
happened three times in the two runs. It ends once the table is full, and is not fixed.

## CPU

The store takes about 40% of a node, in a profile at 12,000/s on three nodes: the Raft loop 23% with its sends, the log writer 6%, flushes 3.7% and deferred applies 2.3%.
No function outside the kernel exceeds 2.3%.

| Change | Benchmark, three alternating runs on a busy machine | Before | After |
|---|---|---|---|
| Prefetch the record with the matching hash; find size classes in a table | `BenchmarkRewrite16Keys`, µs | 21, 29, 20 | 19, 13, 17 |
| Prefetch 32 records at a time in a flush | `BenchmarkFlush16000Keys`, ms | 62, 54, 65 | 43, 40, 45 |
| Prefetch 1 KiB of each record instead of its first byte; not adopted | The two above | | 16, 23, 19; 46, 45, 46 |

By calculation that is 2 to 3% of a node, which a whole run cannot resolve.

**The Raft log as the value store** would remove flushes and compactions, so about 4% of a node in these runs. **Status records that die young** live for the
10 minutes of the ID retention, longer than any table holds them. Neither was built.
