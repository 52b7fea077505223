# Keys that were loaded while their shard had vanished stayed absent

State: fixed.

Found by a model testing the connectors to outside stores. An administrator emptied the table for 50 ms, and put all rows back. Saved keys then read
as absent, and a commit that required the absence of a stored field succeeded.

Only ownership checks verified that the shard was there. A load cached "absent", and its check was repeated until the rows had returned.

Every batch of an agent now also reads the lease record, which PostgreSQL does in the same statement. If a shard that a node has seen is
missing, all agents stop as [after any loss](bug-outside-store-rollback-undetected.md). Only dropping the caches was rejected: if the rows
return one by one, the lease can be back before the items.

**Cost:** one more small key in each batch of loads, and a restart of all agents after such an edit. A store that reads a batch in several requests
could still hide an absence that begins and ends within one batch, unseen by any other request.

Test: `TestVanishedShardIsNeitherLoadedNorScannedAsEmpty` in `internal/cluster/lease`.
