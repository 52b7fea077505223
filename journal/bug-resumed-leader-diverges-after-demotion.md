# A leader that resumed from a snapshot of memory diverged after its demotion

State: fixed.

- **Found** by a model testing recovery with a QEMU guest. The leader fails and is demoted. Its peers restart and serve, and it then returns to a snapshot. It usually quarantined its state. In 1 of 19 rounds it led again and served an old value.
- **Cause.** Two voters join without the report of a demoted replica, so it never [verified their last entry of its term](bug-resumed-leader-corrupts-restarted-peers.md). The new leader's append matched the entries that it had appended at used positions, and committed them.
- **Fix.** A replica that has joined without the report of a peer sends it no append until it has verified that entry. Raft takes the dropped append for a lost message, and repeats it.
- **Cost.** The first append to such a peer waits for one or two round trips and the next heartbeat.
- **Later.** [Checksums in each such append](bug-resumed-leader-forks-log.md) have replaced this fix and its wait.
- **Test.** `TestDemotedLeaderFromAMemorySnapshotReusesNoIndex`.
