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

### Near the limits

The same idle VM, later, with faster agents and clients too. 12 s after 8 s of warm-up, one run each; no run failed its check.

| Offered | Variant | Achieved | Per core | Storage CPU (µs) | Disk (MB/s) | Commit p50, p99 (ms) | Read p50, p99 (ms) |
|---|---|---|---|---|---|---|---|
| 30,000 | | 29,986 | 1,737 | 440 | 287 | 14, 58 | 6.3, 41 |
| 45,000 | | 44,887 | 2,164 | 349 | 407 | 17, 57 | 7.8, 37 |
| 45,000 | `--lease-reads` | 45,052 | 2,111 | 345 | 417 | 14, 50 | 2.6, 23 |
| 60,000 | | 53,178 | 2,323 | 316 | 474 | 157, 305 | 117, 254 |
| 60,000 | `GOMAXPROCS=6` | 52,939 | 2,352 | 331 | 478 | 160, 288 | 122, 244 |
| 20,000 | `--cache-mib 42`, `GOMEMLIMIT=500MiB` | 15,699 | 738 | 1,180 | 780 | 549, 721 | 479, 642 |

The disk takes 18 KB per commit, against the roofline's 14 KB for the log alone.

**Data ten times the caches reaches 30% of the cached rate, not the 50% of the target.** With 1.6 MB per shard, a record
is flushed before its rewrite, and compactions merge small flushes into a large level: 100 KB per commit. The ratio should be
better with the default caches and ten times the data, which I did not run. The page cache was not limited.

**Lease reads** save no CPU on one machine, where read rounds share frames with writes. They cut the median read to a
third. They stay off: they make reads depend on clocks, and rule out the early election after a broken connection.
`TestRandomFaults -lease-reads` passed 100 seeds, with one clock for all nodes.

**Follower applies beside the loop.** At 53,000/s nine cores were idle. Extrapolating the profiles put the Raft loop at 0.8
cores, so above 32,000 operations/s followers apply on their own goroutines, eight batches at a time. Forced on at
16,000 transactions/s on shared cores, it took the loop from 0.30 and 0.31 cores to 0.26 and 0.23, and cost 1-3% more CPU in all.

The extrapolation was wrong: the loop was not saturated. On the idle VM, in this order, with the agents of that time:

| Offered | Follower applies | Achieved | Per core | Raft loop (cores) | Commit p50, p99 (ms) | Read p50, p99 (ms) |
|---|---|---|---|---|---|---|
| 60,000 | On the loop; first run on a fresh VM | 56,405 | 2,462 | 0.56 | 104, 343 | 71, 282 |
| 60,000 | Beside it | 59,858 | 2,624 | 0.45 | 17, 57 | 7.9, 39 |
| 60,000 | On the loop | 60,108 | 2,628 | 0.61 | 19, 99 | 9.2, 72 |
| 60,000 | Beside it | 59,905 | 2,555 | 0.48 | 18, 72 | 8.5, 53 |
| 50,000 | Beside it | 49,821 | 2,400 | 0.47 | 12, 30 | 5.6, 18 |
| 12,000 | `--cache-mib 42`, `GOMEMLIMIT=500MiB` | 12,007 | 615 | 0.34 | 17, 41 | 5.1, 15 |

It stays for the lower p99, on two runs each. 50,000/s meets the latency limits and 60,000/s does not. At 60,000/s a transaction
takes 385 µs in all, 3.3 times the roofline: 95 in the bench process and 290 in the nodes. Of the latter, the store's own code
and system calls are about 95 and the agent loops 115; the rest is the transport, the scheduler and the collector. The disk writes 543 MB/s.

## A regression

Under `-race`, the 40 MiB batch of the conformance suite lost leadership in three runs of the whole package. The Raft loop stalled for 8.7 s,
6.3 s of it while sending: reusing the frame buffer had made the test's network copy each message once more, on that loop, and
each copy page-faults. Both the store and the test's network now copy less; the test's timeouts are unchanged.
