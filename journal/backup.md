# Backup, restore, import and export

## Problem

An agent keeps old states for 0.5 to 2 s, in memory. A backup of 20 TB on 2,000 shards takes hours, and agents fail over meanwhile. The copy
must still be one snapshot, cost nothing while no backup runs, depend on no clock, and leave nothing behind if its process dies.

## Options for the snapshot

Only the last was built. The others were rejected by analysis, so they have no measurements.

| Option | Why not |
|---|---|
| Keep the undo log in memory for longer | It is lost in a failover, and grows with the write rate. |
| Copy the stores' own snapshots | Needs more than Get, CAS and Scan, and the shards' cuts differ. |
| Fuzzy scan, and a change log up to a cut | One log write per write instead of one per key: a list at 5,000 writes/s logs 54 million entries in three hours. Counter additions are not idempotent, so replay needs the exact set of folded versions. No shard can stop logging before the slowest is copied. |
| Stop folding above the timestamp | A hot key reaches its 1,024 versions in 0.2 s. |
| The pre-image inside the data record | Atomic with the fold, but every later CAS of the key carries it for hours, and its chunks must outlive the item's. |
| **A pin in the shard record, and one pre-image record per written key** | Chosen: rules S1 to S7. |

What made it small:

- **Folding waits; requests do not.** A committed version is already readable unfolded, so the pre-image's CAS is on no request's path.
- **A pre-image is the result of ReadAt(S).** It is the same for every agent, so duels and delayed CASes need no new argument.
- **Safety by detection.** A deposed agent that never saw the pin can still fold once per key. Fencing it would need a completed scan of the
  shard, about 400 s for 10 million keys, before a pin is accepted. Instead a base above S without a pre-image fails the scan. That needs
  tombstones to stay (S4), or a lost deletion would look like a key that never existed. They are evictable while pinned, so churn does not
  fill the agent's memory.
- **The timestamp is in the future.** A shard accepts it only while its clock is below it, so one round suffices. The reader then waits
  0.5 s, because moving the clocks there at once would abort the commits in progress. Only speed depends on that wait.
- **The lease is in logical time**, in the shard record. A failover does not restart it, and it stands still while the cluster is down.
- **The timestamp is the snapshot's name**, so processes share a snapshot by sharing one small file.

Without a pin the cost is one length check per fold, and one empty scan per shard every 10 minutes.

The trade-off is S6. A version that was undecided at S, and whose status shard is cut off, would stop its key from folding. The key wins and
the backup starts again.

## What the simulation found

- Two readers that probed the same clocks chose the same timestamp, and one released the other's pin: 13 of 3,000 seeds. The timestamp
  now has random low bits.
- Four simulated readers that retried forever starved each other at the limit of four pins: 1 of 20,000 seeds. That was the test's reader; the
  command reports the limit and stops. Now only the last reader retries after the faults.
- Of the first 16 mutations, 15 were found within 131 seeds. A pre-image without the ceiling and the ownership check survived 10,000, and
  has a scripted race.

Found by reading: a renewal that could also create a pin would let `--resume` continue on an erased cluster with the same ID. It is now an
action of its own. The first fault test killed a node before the previous one voted again, which stops a shard by design; it now waits.

## Loading

| Option | Result |
|---|---|
| One CAS per key that writes the base directly | Half the CASes and no read, but a delayed CAS can create the key after a reader has seen it absent, or after a deletion. Rejected: an import runs beside live traffic. |
| Batches as transactions, with a local checkpoint and IDs | A batch whose ID has expired before the resumption has no known outcome. |
| **Batches as transactions that also move a field of one progress item** | Chosen. Exactly once after any delay, from any host, and with two processes at once. |

A restore gives new versions instead of keeping the old ones, since it uses the same path. It first moves the clocks above the source's, and
idHorizon to the present. Without the latter, a retry of a transaction that is in the backup would commit again.

## The default rate

A fixed 1,000 items per second and shard protects foreground latency, but it held an idle cluster to a twentieth of its rate. Only the last option was built.

| Option | Assessment |
|---|---|
| Follow the latency of the command's own batches | It cannot tell whose requests queue. A target that protects a p99 of a few milliseconds also throttles an idle cluster. |
| Priorities in agents | The batches would still share the Raft log, the disk and the garbage collector with foreground requests. |
| **Mark background requests; each reply says whether the shard had a foreground one in the last second** | Chosen. It costs two fields and no request. Any foreground load selects the fixed limit, so a lightly loaded cluster is underused. |

Under the limit a batch has at most 128 items. With `boards` at 1,000 transactions/s, an import with batches of 32 was no better: commit p99 28.8, 8.5 and
9.0 ms, against 8.1, 8.2 and 9.3 ms.

Latency still sets the batch size, for another reason: a batch that outlasts its guards is written again, which a slow store would repeat forever.

A restore uses the same mark to pass shards that are closed to everyone else (S8). The flag is in the shard record, so it survives a takeover and the
restore's process. It is set only after the cluster is found empty, so that a restore into the wrong cluster cannot close one that has data.

## Measurements

[docs/backup.md](../docs/backup.md#performance) has the figures. The wrong guess, twice, was that the cluster limits an import.

| `import` on an otherwise idle 32-core VM, three runs | Items | Items/s |
|---|---|---|
| `8be1ee6`, limit lifted by a flag: one goroutine parses the file twice | 1 million | 133,000 to 140,000 |
| `012e155`, with `--rate-per-shard 0 --concurrency 64 --batch-size 999`: parallel parsing | 3 million | 328,000, 517,000, 585,000 |
| `496f367`, default flags, alternating with the row above | 3 million | 653,000, 659,000, 647,000 |

The first step also includes a faster store and the larger file. In the second, the serial stage no longer scans, copies, hashes and partitions each line, which
took about 0.45 s per million lines and pass. It reads 512 KiB and counts the newlines. These changes were not timed separately.

A key now costs 20 µs in the six nodes together, and 10 µs in the command. A node's profile is flat: Raft loop 27%, agents 24%, lookups of absent
keys 12%, engine flushes 11%, garbage collection 9%. The target was met, so these were not built:

| Idea | At most |
|---|---|
| No read before a key's first CAS | The 12%. Other requests on the key would have to wait for that CAS, since the assumed state is unverified. |
| One CAS per key, now that a restore closes the cluster (S8) | Under half of a restore's cost in the nodes. A delayed CAS could still recreate a key that is deleted after the cluster opens. |
| One pass over the file | The validation pass, but an invalid line would then be found after earlier lines are written. |

With 2,000 shards on three nodes and 200,000 items, on busy cores, one run each: import 3.1 s, backup 6.8 s, restore 5.1 s, and the export equaled the input. That export first
took 14.5 s, because each shard ended with its own checkpoint, synced under one mutex. With shared checkpoints it took 3.2 s, on a less busy machine.

The same items were imported, backed up, restored under another prefix and exported unchanged on PostgreSQL 15 and etcd 3.7, with 15 shards.
The imports ran at the default limit. Without a limit the restore took 3.1 s on PostgreSQL and 12.3 s on etcd.

A backup under checked `boards` load was killed and resumed on three stores: the bundled one while a node was drained,
and PostgreSQL 15 and etcd while an agent node was killed. `verify-backup --history-file` passed on each, with about 20,200 items.

## Published figures

Measured at commit `496f367` on an otherwise idle 32-core VM, with 6 storage nodes, 30 shards and default flags, three runs each:
`benchmarks/backup.sh JUBILEE_BINARY commits rates none import export backup restore`.

| 3 million items of 100 bytes, no other load | Items/s | Times the commits of one key in the same run |
|---|---|---|
| `backup` | 1,969,000 to 2,072,000 | 23 to 24 |
| `export` | 1,225,000 to 1,280,000 | 14.5 to 15.0 |
| `import`, both passes | 647,000 to 659,000 | 7.4 to 8.1 |
| `restore` into 24 shards | 531,000 to 555,000 | 6.0 to 6.8 |
| For comparison: commits of one key | 82,000 to 88,000 | |
| For comparison: commits of five keys, in keys | 221,000 to 253,000 | |

| `boards` at 25,000 transactions/s | Items/s | Commit p99, ms | Read p99, ms |
|---|---|---|---|
| Alone | | 26.1, 22.4, 23.2 | 13.5, 12.3, 12.2 |
| During an import | 29,600 | 25.4, 24.1, 24.9 | 13.5, 12.2, 12.9 |
| During an export | 27,600 | 29.1, 29.4, 27.5 | 13.8, 13.0, 12.8 |
| During a backup | 27,600 | 26.5, 28.5, 23.7 | 13.6, 12.7, 12.2 |
| During a restore into a second cluster, on 8 of the same cores | 231,000 to 293,000 | 38.2, 24.9, 24.0 | 16.6, 12.1, 12.4 |

| `boards` at 1,000 transactions/s (`ITEMS=300000 RATE=1000`, commit `02794eb`) | Items/s | Commit p99, ms | Read p99, ms |
|---|---|---|---|
| Alone | | 6.4, 6.6, 6.4 | 3.0, 3.0, 2.9 |
| During an import | 29,700 | 8.1, 8.2, 9.3 | 4.5, 4.2, 4.0 |
| During an export | 27,700 | 9.3, 8.9, 8.8 | 3.4, 3.6, 3.5 |

Each percentile covers 10 s, of which the command ran for 9 s (import), 7 s (export and backup) or about 4 s (restore). The targets, five times the
rate of commits of one key and twice the normal p99, are met in every run.

| Peak memory of the command, one run, MB | `import` | `restore` | `export` | `backup` |
|---|---|---|---|---|
| 1 million items of 100 bytes | 422 | 290 | 87 | 72 |
| 600 items of 1 MB | 858 | 818 | 520 | 214 |
