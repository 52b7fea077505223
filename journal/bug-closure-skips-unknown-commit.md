# A closure ran before its session's unknown commit was settled

State: fixed.

Found by a model checking recorded histories against the promises.

## Symptom

A session added a member, with an unknown outcome. Its next closure, "remove the member if present", read "absent" and succeeded. The addition then
committed, and the member read the next card: after 18 of 38 such additions. A closure that returned an error ignored `AfterTransactionIDs` likewise.

## Cause

Predecessors were settled by the commit, after the reads. A closure that wrote nothing, or failed, never reached that step.

## Fix

`RunTransaction` settles them before the first run, so the token of its first read covers them. It takes the same one round as before, earlier. A closure
without predecessors sends nothing more.

## Test

`TestClosureRunsAfterItsPredecessorsAreSettled`. The simulation checks the token at the start of each closure that has predecessors.
