# The engine: one evaluation, deltas and a write-back table

## Problem

The baseline evaluated each CAS on three replicas and wrote it to Pebble's memtable, at about 31 µs per key and
replica. A commit makes 43 such writes, and [the roofline](roofline.md) allows 1.2 µs for each. Whole values would also
exceed the disk's bandwidth in the log alone.

## Decisions

**The leader evaluates, before it proposes.** Only it appends in its term, so its applied state plus its proposals is the
state before the entry in any log that contains it. Results wait for the commit, so a mismatch and the final Get stay
linearizable. A batch of only mismatches still gets an empty entry. Evaluating at apply time and sending the outcome later
would have needed a second message, and followers could not apply without it.

**The store computes deltas.** The alternative was a hint from the agent, which changes `kv.Operation` and must track the
record's encoding. A generic matcher costs 0.6 µs per CAS (`BenchmarkAppendDelta`), and needs no change to any caller. A delta
names the version of its base, so a diverged replica is detected as corrupt.

**A follower may lack the base.** It then reads it from the files, off the Raft loop. My first rule, "send a delta if the
leader's record came from a write", cost 5% of all CPU in such reads when the data was ten times the caches. Now the leader
also requires that little has been evicted since.

**Records are immutable byte slices on the Go heap.** I planned an arena, to hide them from the collector. But a record
without pointers is only marked, never scanned, and immutability lets reads, flushes and deltas share it with no copy or
reference count. Allocation and marking of records are now about 8% of a node's CPU, which bounds what an arena could gain. Not built.

**A flush ingests sorted files.** The memtable is never used. Scans need order, and flushing before each one would defeat the
table, because the status collector scans every 2 s. Only keys that the files may lack are tracked, and they are sorted
when a scan first needs them, so a follower never sorts them.

**Absence without I/O.** Each commit creates a status key, which would be a cache miss on the commit's path. The engine keeps the
largest stored key for each first byte, and a larger key is absent. It knows nothing of status keys, but they ascend. One ID
from the future disables this until that time, at the cost of one read per creation.

**Flushes take turns.** Flushing all shards when the log is full writes about 160 MB per node at once, on the disk that the log
syncs to. One shard is flushed for each share of log growth instead.

## Rejected

- *Pebble's value separation.* In v2.1.7 only flushes from the memtable always separate values. A compaction that merges
  ingested files with separated ones keeps the new values inline (`shouldWriteBlobFiles`). Read in the source, not measured.
- *The Raft log as the value store.* It needs an index of all keys or a second lookup, and deltas leave no whole value in the log.

## Measurements

`jubilee bench --workload boards`, 6 nodes. CPU of the storage processes per transaction, agents included. One run each.

| Machine and rate | Variant | CPU (µs) | Commit p50, p99 (ms) |
|---|---|---|---|
| 10 cores shared with other work, 6,000/s | Baseline | 1,357 | 121, 596 |
| | All of the above | 1,052 | 18, 97 |
| Otherwise idle 32-core VM, 30,000/s | All of the above | 570 | 22, 172 |
| | With [pauses between rounds](storage-pacing.md) | 522 | 16, 162 |
| | With [huge pages](storage-heap.md) | 498 | 13, 32 |
| | With `GOGC=200` | 480 | 13, 44 |

The three changes were built together, so I have no separate gain for each. The first pair understates it: the baseline was
saturated and so had large batches, and the new code spent its savings on smaller ones. Applying a write on a follower takes
about 2 µs, and evaluating and proposing a CAS 4 µs.
