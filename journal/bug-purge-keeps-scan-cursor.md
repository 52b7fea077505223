# `node purge` leaves the name of a deleted key

State: not reached.

- **Found by** a model testing `node purge`.
- **Trigger.** Keys are deleted while the periodic scan visits them.
- **Symptom.** `node purge` succeeds, but table files keep one key's name per shard until a later merge or purge. That happened in 9 of 24 attempts that were timed to the scan, and in none of 190 others.
- **Cause.** `resumeScan` stores the last visited key in the shard record, and the agent's purge ignores that cursor. By the code, the chunk scan has the same fault. A purge could wait until both cursors are from later pages.
- **Test.** `TestPurgeRemovesDeletedNameFromScanCursor` is expected to fail.
