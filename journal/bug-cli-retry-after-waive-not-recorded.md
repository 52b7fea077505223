# A retry's unknown outcome was not stored after a concurrent waiver

State: fixed.

- **Found by** a model testing the command line on real processes.
- **Symptom.** A retry of a removal waited for its input while `settle --waive` ran, and then exited with 3. The next `put` did not settle the removal, and the removed user read the card in 3 of 3 trials. Now that happens in 0 of 3.
- **Cause.** The retry had listed the ID's file, and so did not create it, although the waiver had removed it.
- **Fix.** A command whose own commit is unknown always creates a file, under [a unique name](bug-cli-overlapping-gets-erase-session.md). A waiver removes only the files that it has loaded.
  Other commands leave the file in place, because a copy would undo a concurrent waiver or settlement.
- **Test.** `TestNoInterleavingOfCommandsLosesSessionState` checks both directions after every file operation.
