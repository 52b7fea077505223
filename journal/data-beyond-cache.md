# Data ten times the caches

[The second part](#under-a-memory-cgroup) limits the page cache too, and reaches 23% of the cached rate. The first part limited only the heap.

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

## Under a memory cgroup

`benchmarks/memory-limit.sh` gives each node a cgroup. `boards` with 3 million keys, 6 nodes and 1,500 in progress, on an otherwise idle
32-core VM. With a limit of 320 MiB the present defaults give 96 MiB of caches, a tenth of the data. The runs alternated.

| Commit | Transactions/s | Disk reads per transaction | KB read | KB written | Waits for the host, s |
|---|---|---|---|---|---|
| `561a021`, 7 s, not checked, 71 MiB of caches | 10,959; 9,064; 10,069 | 3.6 | 70 to 76 | 44 to 49* | 13; 38; 6 |
| `d5a2e50`, 15 s | 14,880; 13,297; 15,906 | 3.0 | 33 | 26 | 28; 127; 30 |

\* Counted by process. All later changes of this entry are in the second row, except that compactions now start one at a time, which was not timed.

**The target is missed: 23% of 65,925/s.** Single unchecked runs of 10 s with the same code, but other sizes:

| Limit, heap, caches (MiB) | Variant | Transactions/s | Reads per transaction | Reads/s | KB read, written |
|---|---|---|---|---|---|
| 432, 230, 96 | | 14,285 | 2.8 | 40,000 | 43, 38 |
| 432, 345, 200 | | 20,229 | 2.2 | 45,000 | 26, 23 |
| 432, 345, 200 | Value separation | 21,060 | 2.1 | 44,000 | 16, 15 |
| 700, 288, 96 | The log and the followers' compacted files leave the page cache | 20,624 | 1.7 | 35,000 | 27, 33 |

### What bounds it

`fio` gets 56,000 random reads per second from a disk of this kind, with 96 threads. Under load it gives 35,000 to 47,000, whatever the variant,
so the rate is about 45,000 divided by the reads per transaction. Half of the cached rate allows 1.36.

Give a cache of a tenth of the data to the leaders alone, with no overhead, and let it hold exactly the most popular keys. By calculation it
misses 1.45 times per transaction. So even an ideal cache only approaches the target while six nodes share this disk. A disk for each node would need
16,000 reads per second. The rate would then approach that of the first part, where the processor is the bound; that was not measured.

Only writes that do not read could lower the count much further. They are 45% of the accesses, and need a change of the protocol.

### Changes

A model of one node drove the engine with the same traffic and no network. Its figures are per transaction of the cluster, without the log; one run each.
The *local* runs had 3 nodes of 512 MiB at 2,500/s, on a busy machine. Two equal ones read 22 and 34 KB and had a commit p50 of 15 and 10 ms,
so only large differences count. An experimental build (810fe05, not kept) had the model, `TestSim`, and a switch for each variant.

| Change | Without | With |
|---|---|---|
| Readahead of at most 256 KiB. The kernel was set to read up to 16 MiB ahead for each input of a compaction, more than the page cache could hold. | Local: 54 KB read, p50 489 ms, fell behind | 22 to 34 KB |
| Leaders take the followers' table memory, and the tables get 9/12 of the caches | Model: 3.5 misses. Local: 2.85 reads | 2.6 misses; 2.3 to 2.5 reads |
| A log write completes its last page, which the kernel otherwise reads first | Local: 2.97 reads | 2.3 to 2.5 |
| The caches get half of the budget, and the budget three quarters of the limit | 14,285/s, above | 20,229/s with slightly more |
| Ten sublevels, and no middle level below 16 times the tables | Model: 13.6 KB written | 13.8 KB at 125 MiB of tables, so nothing; with 56 MiB and 16 sublevels, 13.4 instead of 16.2. It stays because compactions are rarer, and by calculation write a quarter less at 100 times the tables. |
| Blocks of 4 KiB, with larger flushes | Model: 34 KB read | 23 KB. Local runs showed no difference. |
| Concurrent reads of a batch's misses, once one read was slow | Local: commit p50 18.7 ms | 10 to 15 ms. Not isolated at saturation, where batches are larger. |

A leader used to infer from its own evictions that its followers hold the base of a delta. It now counts written bytes, and only while the shard
exceeds a follower's capacity. A follower keeps exactly those recent writes when it empties its table after a flush. The cost is a cold cache after a failover.

### Rejected

- **Value separation**, again. It wrote 4.9 KB instead of 16.2 in the model, before any blob file was rewritten, but gained 4% on the VM, because the count of
  reads is the bound. By its design, a snapshot would read one block at a time from dozens of files. It would also need a new format version.
- **Remembering the misses of evicted keys**, to admit by frequency: 2.06 to 2.08 misses instead of 2.09, where the ideal is 1.67. Counting up to 15 reads: 2.08.
- **Splitting files at shard boundaries**: 20.9 KB written instead of 20.5.
- **Flushing at 85% of a table**: 16.2 KB instead of 20.9, but a follower then stalls during each flush, and keeps memory that the leaders use better.
- **No compression**: no difference, since the values are incompressible.
- **Dropping pages with `fadvise`**: 2.25 reads locally, within the noise. A returning follower would also make the Raft loop wait for the disk.

I first expected the page cache to hold the leaders' third of the data. In the model, 200 MB of it saved only a quarter to two fifths of the disk reads:
a page holds five cold records beside the useful one, and compactions replace the files.
