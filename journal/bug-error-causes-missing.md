# Two commit errors lacked their documented classes

State: fixed.

Found by a model checking recorded histories against the promises.

## Symptom

A commit with a caller's ID that was canceled while it waited for admission matched neither outcome class, and none of the causes that permit that. The refused
retry of an unknown commit matched no cause, so a loop that retried until `ErrClosed` never ended.

## Cause

Every refusal of a caller's ID was returned as it was, also that of a shard that is being restored. A refused retry kept only the text of its cause.

## Fix

Only the documented refusals have no outcome class; any other is an unknown outcome. An unknown outcome wraps its cause, and hides only the classes that
state that nothing was written, such as `ErrOverloaded`.

## Test

`TestOtherRefusalsOfACallersIDHaveAnUnknownOutcome` and `TestRefusedRetryOfAnUnknownCommitKeepsItsCause`.
