# Sorted runs instead of Pebble

## Problem

The user has 161 GB per node. All cluster runs below have three VMs with two cores and their own disks, a fourth for the load, and `boards`. *Large* means
24 million keys, or 15.7 GB per node, under a memory cgroup of 1,440 MiB that includes the page cache. The VMs share their hosts, and their speeds differ.

On large data, e4c8eb3 did 1,727 of 2,250 offered transactions/s over 8 minutes, and failed 23%. Its commit p50 and p99 were 229 and 1,706 ms. A transaction
took 1,880 µs of CPU and 4.7 disk reads, and a commit wrote 94 KB. Its peak was 2,008/s, and leaders moved 23 times.

## Roofline

A transaction misses the caches about 3.6 times. A C program that read 3,700 B at random offsets of a 1.4 GB file gave these medians of three VMs:

| Method | CPU per read (µs), alone | In batches of 8 | Of 64 | Reads/s at 64 |
|---|---|---|---|---|
| `pread` | 38 | | | |
| `readahead` for the batch, then `pread` | 38 | 13 | 13 | 64,000 |
| `io_submit` with `O_DIRECT` | 36 | 9 | 5 | 90,000 |

So the misses of a transaction need at least 20 to 30 µs, and 140 µs if each is read by itself. A cached transaction takes about 270 µs at the peak.

A commit writes 5.6 keys of 630 B to three replicas. For a cold key, the log holds the old value with the tentative one, and a flush then writes the new one. That is up to
21 + 11 KB before any merge, and I measured 33 KB in minutes without a merge. **The target of 25 KB is below this bound** for any engine under the present records.

## Decision

The engine had already bypassed Pebble's memtable and log. What remained could not [purge a key](purging.md), pause inside a compaction, or start the reads of a
batch together. An [earlier entry](data-beyond-cache.md) rejected "a second storage engine". This one replaces the first: per shard, a list of sorted runs and a manifest.
Merging all runs when the newer ones reach 50 to 100% of the oldest writes 1 to 2 bytes per flushed byte at any size. The price is up to twice the space, and up to 64 filter probes per miss.

## Changes

Each cluster figure is one run unless stated.

| Change | Without | With |
|---|---|---|
| Sorted runs, with the background budget. Large data, but two sets of VMs. | Preload 758 s; 2,250/s fails 23%; peak 2,008/s | 482 s; no failure; 3,489/s |
| Records in chunks without pointers. Cached, three alternating runs. | Mean mark phase 258 ms; at the peak 278, 274, 272 µs | 145 ms; 247, 264, 272 µs |
| The same at 2,250/s | 784, 744, 738 µs | 809, 759, 802 µs: **worse**, probably from the copies |
| The filter lines of all runs are loaded together. `BenchmarkLoadUncachedKey`, alternating. | 11.9, 14.8, 12.5 µs | 8.7, 10.8, 9.4 µs |
| A loader collects misses for up to 2 ms | Not isolated; see the roofline | |
| `O_DIRECT` batches. Large data. | Peak 4,896/s; 759 µs | 5,413/s; 662 µs |
| Scan cursors, and merges and the scrub no faster than needed. Together with a new leader balancer. | Peak 5,413/s; scans 12% and merges 19% of the CPU | 6,994/s; each under 4% |
| The background budget, during `node purge` at 2,250/s. Three alternating runs. | Commit p99 372, 348, 172 ms | 104, 184, 114 ms; the purge is about five times slower |
| Snapshots of only the changed keys, after 100 s of absence at 2,250/s | All 15.7 GB (calculated: over 2 minutes) | All replicas vote 15 and 18 s after the start |
| Snapshots in rounds, with an empty disk under saturating commits | Not measured | 262 s; 11 of 15 transfers needed a second round |
| A lagging follower's log entries are read beside the Raft loop, after 15 s of absence. The first run also counted status records twice a second. | Votes after 14 s; worst p99 2.4 s, with refusals | 8.5 s; 1.2 s, with no failure |

## Results before the single event loop

[large-data.md](large-data.md) has the later ones.

| Run | Cached | Large |
|---|---|---|
| 2,250/s, for 3 and 30 minutes: commit p50, p99; failures | 43, 77 ms; 0 | 52, 178 ms; 0 |
| Peak, for 1 and 3 minutes, the latter after those 30 | 10,384/s | 5,126/s, or 49% |

In the 30 minutes, the commit p50 rose from 38 ms to between 46 and 70 ms once merges and status collection ran, and leaders moved 24 times. So background work still shows.
The checks of 7.6 million transactions there, and of 5.3 million across the conversion of an e4c8eb3 directory and a rebuild, found no violation. On idle nodes, `node purge`
took 200 s, and shrank directories of 16,420 to 17,682 MiB to 14,939 MiB.

**Cached data gained nothing in the engine.** In alternating runs with status collection, e4c8eb3 took 241, 271 and 240 µs per transaction at the peak, and the new code 246, 243 and 232.
The engine's part of the profile rose from 13.5% to 16%, and that of garbage collection fell from 7.6% to 5.3%. Loading all lines of a record before its copy made no difference.

## Wrong guesses

- I expected `readahead` to batch by itself. But each request woke a loader, so a read still took 42 µs.
- I first gave every merge the speed of an overdue one. Merges for the purge interval then read 60 MB/s in bursts.
- A scan sought in every run for each page of 64 keys. With Pebble's few levels that had not mattered.
- The first arena never freed the cell of an evicted record. The model test passed, and a node with large data ran at its memory limit. The test now counts cells.

## Not built

Three of these were [measured later](cold-key-designs.md), and rejected again.

- **Value separation.** It gained 4% [before](data-beyond-cache.md). Collecting blob files at 50% garbage writes as much as these merges do, and a purge
  would rewrite all of them anyway.
- **A write that does not read.** The leader needs the record's version, and the record keeps its old value until the commit. A follower could keep a delta without its base until the
  second CAS replaces it. By calculation that saves up to 10 KB of log per commit, but every read, scan and flush would have to complete such records. It was [built later](uncached-writes.md).
- **Status records that expire without deletions.** A deletion is about 30 B in one flush. The cost was in scans that passed all deletions again, so each shard now remembers
  its first present key.
- **Warm followers.** In the first 30 s after all nodes restarted with empty caches, a transaction made 4.5 disk reads, against 3.6 when warm. So a failover can gain at most a fifth
  of the reads of the moved shards, and the memory would be missing from the leaders at all other times.
