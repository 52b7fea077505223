# A short outage failed about 20 commits per unknown commit

State: fixed.

Found by a model testing the clients.

## Symptom

500 goroutines shared a session, and the storage nodes paused for 3 s. About 10,000 commits then failed with `ErrPredecessorAborted`. TypeScript had the same fault.

## Cause

A commit ended at the first aborted ID, and reported only that one. Overlapping commits mostly reported the same ID, so the session needed many rounds of failures.

## Fix

A commit waits for the outcomes of all unknown commits, and its error lists every aborted one. An ID still leaves the session only with a result that names it (T2): a
`ConditionError` names one after ID, so the next commit reports the others. The session stores each abort until then, so it needs no second query and cannot expire.
The cost is that the error waits for the slowest shard. In Go, overlapping commits still send their own queries for the IDs without a stored outcome.

## Test

`TestOneErrorReportsAllAbortedPredecessors`, `TestUnreportedAbortNeedsNoSecondQuery`, and `clients/typescript/test/predecessor.test.ts`.
