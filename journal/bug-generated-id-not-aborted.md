# An ID that was returned as not committed could commit

State: fixed.

Found by a model checking recorded histories against the promises.

## Symptom

A commit without an ID failed with `ErrNotCommitted`, and returned its generated ID. `GetOutcome` reported it as undecided, and the request committed when it was
sent again with that ID, in 10 of 10 tries.

## Cause

A generated ID gets no final abort (C9), because nobody else knows it. The result revealed it anyway.

## Fix

With `ErrNotCommitted`, the result of `Commit` and `RunTransaction` has only a caller-supplied ID. A final abort was rejected: it needs the status shard, so a commit
that fails because a shard is down would end unknown instead. The cost is that such a failure has no ID for a log or a span.

## Test

`TestGeneratedIDIsNotReturnedWithErrNotCommitted`.
