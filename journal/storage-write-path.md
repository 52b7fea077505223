# The store's write path

This describes the baseline. [storage-engine.md](storage-engine.md) and [storage-pacing.md](storage-pacing.md) continue it.

All figures are from `internal/storage` benchmarks: three nodes in one process, a shared 32-core VM with
load averages from 17 to 180. Wall times are noisy; CPU and frame counts repeat better. The variants were
built with `go build -overlay` from the one-line changes named here, and run alternately three times.

## Applying before the local sync

With `AsyncStorageWrites`, etcd raft applies only entries that are stable locally (`maxAppliableIndex`).
A leader with a slow disk would delay every answer although both followers have synced. We report an
entry as stable once it is in memory, and hold back only the acknowledgments.
`TestOneStalledDiskDoesNotBlockTheGroup` commits 100 writes with the leader's log blocked.

## Batching, commit notices, bloom filters

100,000 batches of four creations and a Get, 240 clients, 15 shards:

| Variant | µs per batch | CPU seconds | Frames per batch |
|---|---|---|---|
| Chosen: 2 proposals in flight | 32, 21, 25 | 38, 38, 36 | 0.23-0.25 |
| 1 in flight | 35, 30, 37 | 38, 39, 35 | 0.11-0.12 |
| 64 in flight | 27, 27, 38 | 39, 40, 37 | 0.47-0.51 |
| Empty appends sent at once | 30, 27, 54 | 44, 39, 35 | 0.24-0.27 |
| No bloom filters | 30, 34, 73 | 57, 49, 50 | 0.32-0.34 |

I expected the window to change CPU use. It does not here, because frames are free in one process; it
changes their number, which matters with sockets. Two keeps the pipeline full at half the frames of 64.

Deferring empty appends to the next tick changes nothing under load, where coalescing hides them. With
one client it cuts frames per batch from 7.5 to 4.05 at the same latency. They are deferred, not dropped,
because Raft also uses them to detect a lost append.

## Where the CPU goes

About 31 µs per created key per replica. The version lookup is 37% of the profile, and two thirds of
that is Pebble's memtable skip list, which has no bloom filter. Compaction is 11%, the batch commit 10%,
the Raft loop 7% and the log writer 6%. Creations always miss the key cache, so this is its worst case.
Not tried: a filter of the keys written since the last flush, with `OnlyReadGuaranteedDurable` to skip
the memtables; and letting followers take the CAS outcome from the leader.

## Idle cost

| Variant | One node, 15 replicas, no transport |
|---|---|
| Heartbeat every 2 ticks, immediate responses | 0.96% of a core |
| Every 3 ticks, aligned; idle responses share the heartbeat frame | 0.78% |

One run each. A whole storage process, with TLS and agents, used 3.2% before, and 3.6% and 2.6% in two
runs after, on an overloaded machine, with 36 MB resident. That misses the 2% target, and the noise hides
the change. Most of the cost is outside the Raft loop, or is the price of a wake-up on that VM. Stopping
the ticks of idle groups is the next step.
