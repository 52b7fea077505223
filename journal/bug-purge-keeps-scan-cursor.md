# `node purge` leaves the name of a deleted key

State: fixed.

- **Found by** a model testing `node purge`.
- **Trigger.** Keys are deleted while the periodic scan visits them.
- **Symptom.** `node purge` succeeded, but table files kept one key's name per shard until a later merge or purge. That happened in 9 of 24 attempts that were timed to the scan, and in none of 190 others.
- **Cause.** The shard record has the last visited key of the data scan and of the chunk scan, and the agent's purge ignored that record. Its unresolved list also names keys, until the next collection.
- **Fix.** The last step of S11 clears both cursors, computes the unresolved list again, and waits until that record is stored. A page that was read before then stores no cursor. On real processes, 2 of 4 timed purges left a name before, and none of 4 after.
- **Safety.** Without a cursor, a later owner only visits more records. The unresolved list is computed as in any collection (G5).
- **Other places.** The status scan's cursor and the status records have IDs and digests, but no keys. Intent records, chunks and pre-images were covered already.
- **Restarts.** `node purge` repeats the purge of a node that has restarted meanwhile, but recognized that by the process ID, which is equal in containers. It now also compares the new `start_time_ns` of the node's status. This part was not run in containers.
- **Cost.** One more write of each shard record per purge. A takeover before the next page restarts that scan from the first key.
- **Tests.** `TestPurgeRemovesDeletedNameFromShardRecord`, `TestPageReadBeforePurgeStoresNoCursor`, `TestPurgeWaitsUntilShardRecordIsStored` and `TestRestartWithEqualProcessIDRepeatsThePurge`.
