# Closures that needed a cut-off shard locked healthy keys

State: fixed.

Found by a model testing the protocol.

## Symptom

25 closures per second rewrote a board and a card on a cut-off shard. Of 1,500 closures with the same board and a healthy card, 167 to 385 were refused.

## Cause

A read that waited for the cut-off shard kept the lock of the board for a whole lease, ten times as long as a commit.

## Fix

A parked call releases its locks, by [the rule for parked calls](bug-blocked-key-exhausts-slots.md). That alone still left 133 and 820 refusals, on a busy machine.
So a round that needs a down shard takes no lock at all. It left 99 to 203, against 0 to 122 without a cut, because each of a client's 32 stripes found the shard down
by itself, with a lock in hand. The stripes now share that suspicion.

A closure that waits through an election loses its locks, and may run once more.

## Test

`TestParkedOperationReleasesItsLocks`, `TestParkedReadKeepsNoLaterLock`. On real processes, 33 to 42 of 1,500 closures were refused in four runs.
That was [another bug](bug-cut-shard-counts-as-overload.md).
