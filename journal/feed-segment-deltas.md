# Segments as deltas against the prepare records

## Problem

A [continuous backup](continuous-backup.md) may cost `boards` 20% of its peak. The first version cost 29%, on an idle 32-core VM with `benchmarks/backup.sh peak peak-continuous` at 9dabe3ae:

| Variant | Transactions/s | Node CPU per transaction | Commit p99 at the peak |
|---|---|---|---|
| No backup | 47,200; 56,100; 62,000 | 288; 290; 257 µs | 125; 113; 101 ms |
| Continuous backup | 34,200; 39,900; 40,100 | 517; 383; 385 µs | 191; 234; 247 ms |

The difference of the profiles followed the bytes: the Raft log, the frames to the followers, and flushes. A segment repeats values that every replica already has in a prepare record.
Its bytes count more than once, because each 512 MiB of log flushes every shard. So twice the log also means twice the flushes of all other data, and their merges.

## Options

| Option | Assessment |
|---|---|
| Keep the prepare records, and store only outcomes | It removes the copy, but changes F3 to F8, and has the drawbacks in [the first design](change-feed.md#options). |
| Trim the feed once the backup has copied it | Segments are flushed within seconds, long before the next restore point. |
| Compress segments | The benchmark's values are random, and it costs the event loop. |
| **A hint that names the prepare records** | The protocol is unchanged. The bundled store sends a delta against them, and other stores ignore it. |

The delta encoder indexed 2,048 words of a base, so in 130 KB it could find only ranges of some KB, and values have 585 bytes. Segments use a table that is eight times as large.

A round of segments used to wait 250 ms, and then had about 600 KB per shard at the peak (calculated), ahead of the shard's other writes. It now starts once half a segment has committed.

## Safety argument

The hint changes only the encoding of one write. The leader computes the delta from the actual bytes of the sources as of the end of the previous entry: its applied state, overridden by its earlier proposals.
A follower looks up the same keys before it applies the entry, from its disk if necessary, and compares their versions, as for any delta. So both have the same base, whatever the hint names.
An earlier write of the same entry is ignored on both sides. Only a finalized cluster has this kind of write. Each of the two clauses has a mutation.

## Measurements

The benchmark of the problem, at 66d0b2e2, with the variants alternating:

| Variant | Transactions/s | Node CPU per transaction | Commit p99 at 25,000/s | Core-seconds that the host withheld |
|---|---|---|---|---|
| No backup | 50,600; 56,500; 55,200 | 280; 268; 275 µs | 623; 36; 36 ms | 37; 15; 18 |
| Continuous backup | 36,900; 47,500; 49,200 | 443; 347; 333 µs | 108; 87; 68 ms | 17; 4; 4 |

The median costs 14%, within the target. The three pairs cost 27, 16 and 11%, and the host disturbed the runs without a backup more, so the margin is uncertain.
No base was copied meanwhile, and runs of 25 s do not reach the feed's size limit or its steady merges. The cost for `commits`, and with the library's consumer, was not measured again.

On three nodes that shared four busy cores, `boards` ran at 8,000 transactions/s for 14 s with an unread feed, one run each. The bytes include the preload. The two changes were not measured apart.

| Variant | Written by the nodes | Node CPU | Commit p50 |
|---|---|---|---|
| No feed | 1,786 MB | 30.5 s | 17 ms |
| Feed, before | 3,769 MB | 35.3 s | 44 ms |
| Feed, after | 2,302 MB | 31.2 s | 16 ms |

So short a run flushes only a part of the segments, and merges none.
