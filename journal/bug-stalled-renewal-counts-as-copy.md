# A stall during the renewal of `birth-time` made an intact node count as a copy

State: fixed.

- **Found** by a model testing the storage fixes. A node paused for 1.5 s between the creation and the write of `birth-time.tmp`, and crashed before the next renewal.
  It rebooted with its own directory, and a second node lost its disk. The shard stayed down.
- **Cause.** A write more than 1 s after the file's birth [counts as an overwrite](bug-copy-restored-in-place.md) by `cp -r`. The node's own late write left the same times.
- **Fix.** After such a write, the node sets the modification time to the birth time, before it syncs and renames the file. A later overwrite changes that time as before, so it is still detected.
- **Result.** On three real processes, the shard stayed down in 2 of 2 runs before the fix, and in 0 of 3 after it. In three more runs, no pause hit the interval.
- **Cost.** One `statx` per replaced file.
- **Test.** `TestStallDuringTheRenewalOfTheBirthTimeIsNoCopy`.
