# Collection stops beyond 16,384 undecided attempts

State: not reached.

Found by a model reviewing the fix of [cut-stops-collection](bug-cut-stops-collection.md).

**Symptom.** More than 16,384 commits on one shard stay undecided because their status shards are cut off. That shard's tombstones, and the status records of its commits, accumulate until the cut ends.

**Cause.** Each attempt with marked versions needs an entry in the shard record, whose size is bounded. At `MaxMarkedAttempts`, further versions fill the unresolved list, and resolvedTs stops.
A client starts no attempt on a shard that it has marked down, so this takes very many commits in progress when the cut begins. It was not seen on real processes.
A fix needs entries outside that record, which changes the format.

The test lowers the bound to 1. `TestCollectionContinuesAtMaxMarkedAttempts` is its control.

**Test.** `TestCollectionContinuesBeyondMaxMarkedAttempts` is expected to fail.
