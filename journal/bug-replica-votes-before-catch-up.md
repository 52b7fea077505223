# A replica that had lost its data voted before it was rebuilt

State: fixed.

A model found it by comparing two pages of the manual. A restarted replica voted for any candidate that had reached its [floor](storage-recovery.md), even with an empty disk.
That loses no write, but the shard then elected a leader with one copy of its data running.

A replica that knows of its loss now withholds its vote until it has caught up. That includes an old copy, which its [sync record](bug-old-disk-and-second-loss.md) reveals.
A withheld vote equals a lost message, so the safety argument is unchanged.

**Cost:** if the leader fails during the rebuild, the shard waits for its return or for `accept-loss`.

Three cases keep their vote. The floor restricts each, and the leader answers nothing until a quorum has its log.

- **The intact voters are no quorum.** Only a leader rebuilds a replica, and none is elected without this vote.
- **The candidate [has begun the rebuild](bug-pause-ends-rebuild-permanently.md).**
- **An old copy on a rebooted machine.** It has the same files as a current disk that lagged. After a power failure two replicas often lag, and the third needs one of their votes.

`TestEmptyReplicaDoesNotVoteBeforeItIsRebuilt` and `TestOldCopyDoesNotVoteBeforeItHasCaughtUp` failed before.
