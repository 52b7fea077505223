# A closure's later read missed its own session's commit

State: fixed.

Found by a model testing the documented limits of closures.

## Symptom

A session committed a key between two reads of that key in its own closure. The second read had the old value, in 20 of 20 tries.

## Cause

A selection that the run had already fetched was answered from the snapshot (R5), whatever the token of the session was by then.

## Fix

If the known state of a requested selection ends below the token, it is read at the token. If it has changed, the snapshot rises to the token, and R5 restarts
the run. The check can only raise the snapshot, so it adds no new way to return a state.

Raising the snapshot at every later read was rejected: in a busy shared session, each closure would restart whenever any key that it had read was written.

The cost is one round for such a read. [A later fix](bug-shared-session-starves-read-only.md) restricts the check to the session's commits of that key, and to closures with nested calls.

## Test

`TestClosureReadsTheCommitsOfItsSession`, which also checks that a key that is not read again causes no restart.
