# Data ten times the caches

## Problem

The target is half of the cached rate. [The first run](storage-engine.md) reached 30%, with caches of 42 MiB. A shard then held about half a second of
its traffic, so a record left the cache between its two CASes, and was read and flushed twice.

The runs below use larger caches, on an otherwise idle 32-core VM. Each node holds about 1 GB. Each row is one run of 11 to 22 s.

```sh
GOMEMLIMIT=1200MiB jubilee bench --workload boards --coordinators 0 --keys 3000000 --storage-flag=--cache-mib=96 \
  --rate 60000 --max-outstanding 1500 --warmup 4s --duration 11s
```

| Variant | Transactions/s | Of the cached 77,500/s | Node CPU (µs) | Disk writes (MB/s) | Point reads, compaction (share of node CPU) |
|---|---|---|---|---|---|
| Chosen, on a VM whose memory was untouched | 28,459 | 37% | 690 | 878 | 31%, 11% |
| Chosen | 37,277 | 48% | 605 | 1,229 | 32%, 12% |
| Blocks of 4 KiB, and eviction by read count; its first 9 s | 36,000 | 46% | | | |
| Blocks of 4 KiB, and 16 sublevels in level 0 instead of 6 | 32,308 | 42% | 681 | 726 | 39%, 3% |
| Value separation (`9f11866`) | 41,305 | 53% | 544 | 732 | 34%, 6% |

**The target is narrowly missed, and the page cache held all files.** An attempt to limit it with a process that takes the memory failed: no
read reached the disk. With real reads, and with the default caches and ten times that much data, expect less. The amount of rewriting grows
with the ratio of data to flush size, and the disk is already near its limit here.

## What bounds it

A miss costs about 50 µs in Pebble, of which the `pread` is 6. The rest is cache misses: finding the file of each sublevel, opening an
iterator on it, and the block cache's bookkeeping. That assumes the 3.3 misses per transaction of the model below. Fewer sublevels cost disk bandwidth and more cost CPU, and
the default was the better of the two settings tried.

## Changes

| Change | Gain by itself |
|---|---|
| A cold key is rewritten with the next batch, so both CASes find it in every cache | Not isolated here; [see the cached case](cpu-per-transaction.md) |
| A miss uses `Get`, which stops at the newest level, instead of an iterator, which reads a block of each level that has the key | None measurable: 1,069 against 1,123 per core on a busy machine. Kept because it needs no filter of the last level, which at 150 GB per node exceeds the block cache. |
| Eviction counts up to three reads, and no longer counts a CAS as a use | Misses fell from 60.7% to 57.9% in a model of one shard's traffic |
| The repeated scan of a shard averages at most 1,000 records per second | Calculated, not measured: a shard of 10 GB was being scanned half of the time |

## Rejected

**Value separation.** It needs flushes through Pebble batches, since ingested values stay inline. It gained 11%, but the run probably ended before blob
files reached the garbage ratio at which they are rewritten, so the steady state is unknown. Scans and snapshots would read one block per record, and the
verification of files does not cover blob files. It is the most promising next step for a disk-bound cluster.

**A larger table for leaders than for followers.** Half as much again lowered the misses of the model to 52.3%. But a leader infers from its own evictions
whether its followers hold the base of a delta, and each wrong guess costs two reads.

**A blind write that does not read.** The CAS needs the record's version, and the record must keep its base until the write commits.

**An own index of the flushed files** would make a miss one `pread`. It amounts to a second storage engine, and was not built.
