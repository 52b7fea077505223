# A read saw one field of a later transaction

State: fixed. No release had it.

Found by a model that reviewed 4a2aeb1c, and reproduced on `item.Base` alone.

**Cause.** The undo log's new index maps a name to commit timestamps, and took the last record of each. But G4 folds the unblocked names of a version
separately, so two records can have one commitTs. A read of the first part's names then reverted the wrong record, and returned that write in an earlier snapshot.
That needs a half-full key behind an unreachable status shard, and 32 folded writes above the snapshot. The replay test drew only distinct timestamps.

**Fix.** The lookup visits all records of that commitTs. `TestLongHistoryRevertsEachPartOfASplitWrite` failed before it.

No seed reaches that index. A temporary build that indexes every undo log passed 12,000 seeds after the fix.
