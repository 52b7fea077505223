# A leader that resumed from a snapshot of memory corrupted its restarted peers

State: fixed.

- **Found** by a model testing recovery with a QEMU guest. All three nodes fail. Two restart with intact disks, and the leader returns to a snapshot. It served old values, or both peers quarantined their state.
- **Cause.** Restarted peers have no frame numbers. The leader kept its term and appended other entries at used indexes, which Raft took for equal ones. Even a leader that did detect the snapshot kept such entries in its log.
- **Fix.** A restarted peer joins only once the leader has [verified its last entry of that term](../docs/internals/rollback-detection.md#snapshots-of-memory). A leader that detects a snapshot discards its uncommitted entries. That is safe, since the same write records that it has lost data.
- **Cost.** A start reads one entry per peer. A report takes a second round trip if its sender does not know that it has been deposed.
- **Later.** [One rule](bug-resumed-leader-forks-log.md) has closed the gaps of this fix, and replaced its truncation.
- **Test.** `TestLeaderFromAMemorySnapshotReusesNoIndex`.
