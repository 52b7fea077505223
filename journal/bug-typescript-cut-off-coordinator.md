# A coordinator that could not reach storage was never avoided

State: fixed.

Found by a model testing the TypeScript client under faults.

## Symptom

With one of two coordinators cut off from storage, 34 to 45% of the commits took over 1.5 s, and up to 33 of 1,500 ended unknown.

## Cause

Its answer `unavailable` was not a transport failure, and a retry could choose it again.

## Fix

A retry prefers a coordinator that has not failed this call. If that one succeeds, the others are avoided for 5 s. The answer alone is no evidence, since every
coordinator gives it for a shard that is down.

## Test

"a coordinator is avoided after it fails a call that another one serves" in `clients/typescript/test/outcome.test.ts`.
