# A restore could mix with a late write or with another restore

State: fixed.

- **Found by** a model comparing the documented limits with the promises.
- **Symptom.** A key written just before the shards closed stayed in the restored cluster. Two restores of different backups both loaded their items in 7 of 8 runs, and in none of 8 after the fix.
- **Cause.** The only check for items preceded the closing, and each backup had its own progress item.
- **Fix.** A restore creates one lock item with its progress item, closes the shards, and checks again (rule S8). A closed shard aborts every other commit,
  so a transaction has either committed below the snapshot of that check or cannot commit until the shards open. The progress item stores the restore's time and
  the result of the check, so a stalled process can neither close the shards again nor take its resumption's items for foreign ones.
- **Cost.** One more snapshot. A restore that fails the second check opens the cluster again, but has expired its earlier transaction IDs. The first check therefore remains.
- **Tests.** `TestRestoreRefusesItemWrittenJustBeforeItCloses`, `TestRestoreExcludesOtherRestores`, `TestStalledRestoreLeavesItsResumptionIntact`, `TestRaceClosedShardAbortsPreparedTransaction`.
