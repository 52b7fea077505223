# Reads of one blocked key filled a coordinator

State: fixed.

Found by two models, one checking histories and one testing the protocol.

## Symptom

With 1,500 to 5,000 reads per second of a key whose status shard was cut off, a coordinator refused 26 to 75% of the reads of unrelated keys.

## Cause

Only requests to a down shard counted toward the half of the slots that may wait. A request that got `BLOCKED` kept its slot until its deadline.
Locks and byte limits had no such bound at all.

## Fix

One rule, in `internal/protocol/writer/parking.go`: a call that waits for a down shard or a blocked key is *parked*. It counts toward that half, and releases its locks
and its admission. The Writer applies the rule after each step of an operation, so no kind of request needs a case of its own.

That still failed 51 healthy reads in one of five runs: their own shard stalled briefly, and found the half taken. So the calls of one down shard, or of all blocked keys,
get at most four fifths of it.

Safety does not depend on it: conditions validate what a lock protected, and a call at the bound ends as it would at its deadline.
The cost is that such a call fails at once, although the key might have become free in time.

## Test

`TestCallsOnBlockedKeyShareTheParkedLimit`, `TestBlockedKeyLeavesRoomToWaitForAnotherShard`,
`TestDownShardLeavesRoomToWaitForAnotherShard`. On real processes, 0 of 2,000 and 0 of 1,060 unrelated reads failed.
