# Garbage kept etcd above the level at which it could be collected

State: fixed.

Found by a model testing the connectors to outside stores. Putting and deleting values of 1 MB stopped all shards for good after
2 minutes, with 1,438 MiB in use and at most 16 MB live.

A deletion or a small write left the replaced fragments to a sweep once a minute. Above 70% of the quota the adapter refused every
request, also those of the sweep and the renewals that the agents' own collection needs.

- A write that replaces a head deletes that key's fragments in the same etcd transaction. No head can name them afterwards, and readers use the old revision.
- A write that fails among its fragments deletes them. Each retry used to add a group that stayed until the head changed.
- Reads and deletions are never refused. Small updates of existing keys pass up to 75%, so agents keep their leases and collect.
- After an error, the agent repeats its deletions in batches of their own (`TestDeletionPassesAWriteThatAFullStoreRefuses`).
- The sweep runs every 5 s while space is low, and after an error.

**Cost:** each update carries one more etcd operation, so a request holds 126 writes, not 127. A user's deletion is a transaction, which
first adds records. So if live items alone exceed 70%, the quota must be raised, as before.

Tests: `TestSmallWriteDeletesTheFragmentsThatItReplaces` and `TestStoreStopsBeforeTheQuotaAndResumesAfterCompaction` in `kv/etcd`.
