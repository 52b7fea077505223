# A suspended command blocked the user's other commands

State: fixed.

Found by a model testing the command line.

## Symptom

About 1 in 130 suspensions of four parallel `jubilee put` commands made `jubilee get --timeout 1s` hang until they resumed.

## Cause

Commands updated the session file under a blocking `flock`.

## Fix

The session is a directory, in which each token and each unknown commit is the name of an empty file. A command merges all of them at its start. At its end it
creates its new files, and then removes the ones that it has merged and replaced. There is no lock. A timeout on the lock would instead have dropped the
unknown commits of every command that ran during the suspension.

The cost: the cached token of an earlier release is not read. Its commands have ended, so the real-time order (P7) covers them.

## Test

`TestOverlappingCommandsLoseNoSessionState` checks the interleaving. The hang itself needs a signal within microseconds, and was checked with real processes.
