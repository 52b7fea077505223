# A replica that had lost its data voted before it was rebuilt

State: open after an attempt.

A model found it by comparing two pages of the manual. A restarted replica voted for any candidate that had reached its [floor](storage-recovery.md), even with an empty disk.
That loses no write, but the shard then elected a leader with one copy of its data running.

A replica that knows of its loss now casts no vote until its log has reached the floor. The floor applies as before, and a withheld vote equals a lost message, so
the safety argument is unchanged. The other two voters have both reported, and elect a leader by themselves, also after a restart of all nodes.
`TestEmptyReplicaDoesNotVoteBeforeItIsRebuilt` failed before.

**Cost:** if the leader fails during the rebuild, the shard waits for its return or for `accept-loss`.

Two cases keep their vote, each restricted by the floor:

- **One of two voters.** Only a leader rebuilds a replica, and none is elected without this vote. It commits and answers nothing until the rebuild is complete.
  Left to try: a transfer of the state from a replica that does not lead.
- **An old copy of a disk.** It has the same files as a current disk that lagged. After a power failure two replicas often lag, and the third needs one of their votes.
  Left to try: [sync records with three voters](bug-old-disk-and-second-loss.md), which tell the two apart unless the machine has rebooted.
  `TestOldCopyDoesNotVoteBeforeItHasCaughtUp` is expected to fail. It also requires that no stale value is served.
