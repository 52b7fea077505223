# One node's fast clock restarted its healthy peers

State: fixed.

- **Found** by a model testing the [detection of resumed machines](bug-memory-snapshot-skips-recovery.md), which had introduced it. A QEMU guest slewed its clock by 8.3%, and was cut off for 12 s.
  At its return both peers recovered as after a restart, and commits stopped for 0.8 to 1.7 s.
- **Cause.** Go's monotonic clock follows slewing, and one peer's clock sufficed to restart a node.
- **Fix.** Frames state `CLOCK_MONOTONIC_RAW`. After a difference, a node ignores that peer until its other peers have confirmed its clock, and recovers only if they do not.
  [recovery.md](../docs/internals/rollback-detection.md#snapshots-of-memory) has the argument. With the same guest, no node restarted at three reconnections.
- **Cost.** Three system calls per frame. A node with no other peer to ask still recovers, if one of the two hardware clocks is wrong by more than 0.1%.
- **Test.** `TestFastClockOfOneNodeRestartsNoPeer`.
