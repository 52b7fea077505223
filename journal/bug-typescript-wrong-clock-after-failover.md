# A wrong clock and a stopped coordinator blocked a session

State: fixed.

Found by a model testing the TypeScript client under faults.

## Symptom

With a clock that was an hour behind, a commit that first tried a stopped coordinator ended unknown. Its ID could not be settled, so 100 of 160 commits failed.

## Cause

A refused connection counted as a request that may have executed, so the ID was not replaced. The client never kept the time that it had learned.

## Fix

An attempt counts only once an open stream has taken it. IDs have [the cluster's time](bug-typescript-future-id-replaced.md).

## Test

"with a clock error ... each commit has one ID" in `clients/typescript/test/outcome.test.ts`.
