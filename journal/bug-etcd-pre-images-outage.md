# The pre-images of a backup filled etcd, and the outage outlasted the backup

State: fixed.

Found by a model reviewing [the fix for garbage fragments](bug-etcd-garbage-fragments-outage.md). With 70 MB of items and a quota of 128 MiB, writes
during a backup stopped all commits, which had not resumed 90 s after the end of its lease.

| Cause | Fix |
|---|---|
| The shard record, which releases the pin, was repeated in one batch with refused writes. | After 0.5 s it gets a batch of its own. |
| The adapter combined deletions with the refused writes of other shards. | It refuses a batch before it combines it. |
| Deleting a pre-image waited for a new intent record. | While writes are refused, only the pre-image of a tombstone needs one, and the scan passes over it. Any other key with work was listed when it got its version (G10). |
| A burst between two probes passed 75%, where agents lost their leases, or even the quota. | Leases and shard records pass up to 90%. A node counts its writes since the last probe as used, three times. |
| The pin of a killed backup stayed for its lease of 10 minutes. | After 30 s of refusals, a shard releases the pins that have pre-images. Time in which the shard record is not stored either does not count. |

Releasing a pin is always safe (S5). With a killed backup and that lease, three runs with a burst of writes now recovered after about 60 s.

**Cost:** a backup that does not fit loses its snapshot. Near the limit, a burst is refused up to 0.5 s sooner. A burst from more than
three agent nodes could still [reach a small quota](bug-etcd-burst-reaches-quota.md), whose alarm an operator must disarm.

Tests: `lowspace_test.go` in `internal/protocol/agent`, and `space_test.go` in `kv/etcd`.
