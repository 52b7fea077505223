# A replaced ID from the future could still commit

State: fixed.

Found by a model reading the TypeScript client. It was not shown on real processes.

## Symptom

The application's clock is ahead by more than the limit for IDs, 10 minutes by default. A proxy repeats one of that client's first commits without its knowledge, and one copy
is delayed until the cluster's time has caught up. The commit then applies twice.

## Cause

The client replaced an ID that was refused as being from the future. Such an ID cannot be aborted, so a delayed copy can commit it.

## Fix

The client never replaces an ID from the future: that commit's outcome is unknown. So that a wrong local clock still fails no commit, an ID has the cluster's
time from the query of the shard count, which precedes the first commit, plus the monotonic time since that reply. This adds no request. The cost is that a step of the cluster's time
by over 10 minutes backward leaves the commits in progress unknown. Their sessions then wait for that time, or for a waiver.

## Test

"with a clock error of ... each commit has one ID" and "after a step of ... a sent ID is not replaced" in `clients/typescript/test/outcome.test.ts`.
