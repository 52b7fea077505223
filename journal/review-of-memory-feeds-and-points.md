# Review of the memory bound, feed pages and restore points

A model that wrote none of these changes reviewed them at e0fa9eb9, on four cores of a busy host. "Sound" means that it found no counterexample.

## Verdicts

| Change | Verdict |
|---|---|
| Reservations of uploads | No deadlock: a holder needs only its sender, and nodes never wait. On a shared link, revocations worsen [an older bug](bug-slow-link-repeats-uploads.md). |
| The backlog of committed entries | Sound. Only appends with entries are dropped, so heartbeats pass, and the queued and unflushed bytes fall without further entries. |
| Truncation by entry count | Sound. It changes when a truncation is due, and an entry still waits for its flush. |
| Refusal of a wide Prepare before decoding | Sound. A large frame is alone in its read, and a copy of a running Prepare is not refused. |
| The limit of client connections | Read only. The loads that hold the reserve do not lose memory to connections. |
| F6 and F15 | Sound. An omitted transaction stays above the page's end, and the stream that blocks a batch is always asked. |
| F16 | Sound for a consumer that waits for the end of a unit. Eight cursors, five of them within a transaction, continued exactly. [A consumer for 0.5.0 is not safe](bug-feed-splits-transaction-within-limit.md). |
| Scans without a write timeout | A stalled scan blocks neither a backup nor a purge. [Three block further snapshots](bug-stalled-scans-keep-snapshots.md). |
| B3 | Sound. The backup continued with a new base after a deleted mark and after a truncated one. |
| B7 | Read only. With ascending times it selects as before. The majority rule can only refuse, and an exact time avoids it. |
| B10 | Sound on etcd, [except for marks of 0.5.0](bug-old-mark-misses-rollback.md). No upgrade below caused a false gap. |
| Reconnection of a backup | It kept its base during `node add`. It exited if the credentials arrived late, which is [fixed](bug-backup-ignores-new-addresses.md). |

The 12 mutations `F6.pageQuota`, those of F15 with a scripted detector, and the new ones of B7 and B10 are detected. F16 and the memory bound have tests but no mutations.

| Edited test | Verdict |
|---|---|
| `FuzzFrameReader` | It no longer bounds a large buffer by twice the bytes received, as the new design reserves the whole frame. It instead requires that the pool counts that buffer. |
| The engine's | As strict. One now also overwrites the record after `Apply`. |
| The log's | Stricter, by the entry count. |

## Runs

Each ran once, and none had a violation. The writers' transactions are deterministic, so a checker compares each feed, export and point with their replay.

| Run | Transactions | Checked |
|---|---|---|
| A rolling upgrade from 0.5.0 with one revert, then kills and pauses: bundled store, etcd and PostgreSQL | 7,527, 4,208 and 5,505 | Four consumers each (`feed read` and a coordinator, of both releases), and six points each of a backup whose two processes had different releases |
| 200 shards with `GOMEMLIMIT=256MiB`, values of 1 MB, and 42 commits of 180,000 fields; seven kills and pauses, one of all nodes | 17,358 | Three exports, two with a node stopped. All 42 wide commits succeeded. |
| 12 shards with `GOMEMLIMIT=100MiB` and small commits; the same faults | 342,701 | The same. Truncations by entry count were not counted. |
| `node add`, six edits of `cluster.yaml` and two lost marks | 2,887 | 14 points |

Not checked: stalled scans over HTTP/2, the TypeScript client, full or slow disks under a backlog, steps of the clocks, and S3.
