# Review of snapshot queues, reconnections, the expiry without a cluster time and large backups

A model read commits 6790dcf9, b6e2f571, b5913878, 0a904994, 28140e1d, d27d1351, fab9989e, 19e28429, d6bb13fe and 533c724c, and tested them on node processes of a busy host. It ran no mutations.

## Bugs

- Since fixed: [after an accepted loss, one slow clock lets an earlier ID commit again](bug-slow-clock-misses-lost-ids.md).
- Fixed by the reviewer, and so without a review: [a silent coordinator kept TypeScript watches from a healthy one](bug-typescript-watches-wait-for-silent-coordinator.md).

## Checks that passed

| Change | Run | Result |
|---|---|---|
| Dropped snapshots | Twice, 1,500 watches of 40 KB cards on a link of 4 MB/s, while nodes were killed and paused | None of 16,482 snapshots went backward, was partial or followed a removal. Each watch reached its last state, and was stale for at most 6.4 s without a report. |
| Connections without an expiry | The same runs, with a maximum age of 2 s | A revocation ended all 1,000 remaining watches within 3 s. Certificates have no expiry. |
| Calls that are repeated on their own streams | Coordinators of 0.4.0 rejected 1,131 reads, and were killed repeatedly | Each of 8,493 commits applied once, in its session's order. |
| Key scans | 30,000 keys, whole and in three partitions: 2,000 shards with 5% loss, and 60 with 15% | Each key came once. |
| Backups | The same clusters under writes, with duplicated and delayed messages. Each restore was killed twice and resumed. | Four backups, and the last restore point of each cluster, matched the writers' record. |
| Operator's commands | Concurrent `credential add`, `node add` and rotation steps, then a growth to five replicas | Each acknowledged credential worked after the rotation, and the revoked one did not. |
| Parts of a transaction, and stalled scans | The scripts `public/feed-response-exceeds-reply-limit` and `changes/stalled-scans-keep-snapshots` | Both pass. |

## Edited tests

- "a watch leaves a retired connection without an interruption" is as strict as the test that it replaces, and also counts the connections. Its GOAWAY is a proxy's, not a coordinator's.
- `public/feed-response-exceeds-reply-limit` is stricter: it keeps the size limit for both kinds of callers, and counts the writes.

## Not established

- On 2,000 shards with 5% loss, a killed node and `--point-interval=3s`, a continuous backup had no restore point after about 100 s, in two runs. A single backup beside it took about 50 s. In a third run it logged nothing for its first 74 s, and completed a base 23 s after the faults had ended. The cause is unknown.
- One import into 2,000 shards timed out, while the host's load average was about 160. Five others succeeded.
- By the code, watches of an unavailable shard also hold a reconnection permit for 2 s, and so delay the others after a coordinator's restart.
