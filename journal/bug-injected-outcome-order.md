# Injected unknown outcomes applied in the wrong order

State: fixed.

Found by a model testing the library as a new user.

## Symptom

After `InjectUnknownOutcome(true)` and `InjectUnknownOutcome(false)`, the first transaction was not committed and the second was.

## Cause

The two kinds had separate counters. A lost request was taken first, because a request precedes its reply.

## Fix

There is one queue, and a Commit message takes its oldest element. An attempt that should commit and is aborted instead returns its element. The retry of a
committed ID sends no Commit, so it takes none.

## Test

`TestInjectedOutcomesApplyInOrder`.
