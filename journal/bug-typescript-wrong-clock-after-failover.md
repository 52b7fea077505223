# A wrong clock and a stopped coordinator blocked a session

State: fixed.

Found by a model testing the TypeScript client under faults.

## Symptom

With a clock that was an hour behind, a commit that first tried a stopped coordinator ended unknown. Its ID could not be settled, so 100 of 160 commits failed.

## Cause

A refused connection counted as a request that may have executed, so the ID was not replaced. The client never kept the time that it had learned.

## Fix

An attempt counts only once an open stream has taken it. An ID that had expired before its call began is replaced in any case. The client keeps the offset of its
clock, so only the first commits need a second ID.

## Test

"with a clock error ... an ID is replaced only if it was never valid" in `clients/typescript/test/outcome.test.ts`.
