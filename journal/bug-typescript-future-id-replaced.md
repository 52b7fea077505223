# A replaced ID from the future could still commit

State: not reached.

Found by a model reading the TypeScript client. It was not shown on real processes.

## Symptom

The application's clock is ahead by more than the limit for IDs, 10 minutes by default. A proxy repeats one of that client's first commits without its knowledge, and one copy
is delayed until the cluster's time has caught up. The commit then applies twice.

## Cause

The client replaces an ID that is refused as being from the future. Such an ID cannot be aborted, so a delayed copy can commit it.

## Fix

None yet. The client could fetch the cluster's time before its first commit, as the Go library does, and never replace an ID. Six fault tests expect that the first
request of a client is its commit, and would have to be replaced.

## Test

"known bug typescript-future-id-replaced" in `clients/typescript/test/outcome.test.ts`, whose assertion is expected to fail.
