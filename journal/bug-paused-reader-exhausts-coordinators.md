# One paused application failed the reads of all others

State: fixed.

Found by a model testing the clients.

## Symptom

A batch job started 8,000 reads of 200 KiB and was paused. All such reads of another application failed for 60 s.

## Cause

Each unsent reply kept its part of the budget until the transfer timeout.

## Fix

A transfer without progress for 2 s is reset if the budget is low: more than half is used, or a large call would wait. A stream that only waits for its turn on a slow
connection counts as making progress. A paused caller can thus lose results, also those of commits, which it retries under their IDs.

A limit per connection would not bound a caller with many connections, and would throttle a proxy that carries all callers.
A caller that keeps reading slowly is still bounded only by the 60 s of each reply or batch.

## Test

`TestUnreadRepliesYieldToOtherCalls`. On real processes, no read of the other application failed.
