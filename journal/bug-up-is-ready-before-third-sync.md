# `up` reported a new cluster as ready before its third replica was on disk

State: fixed.

Found by CI: in `TestClientAndCoordinatorRefuseOldDisksAfterAConfigReload`, a shard did not serve on copies of its directories. A model repeated its first steps on real processes:
`up` with one shard, SIGTERM at once, a copy of each directory, and `up` on the copies. On four busy cores, 3 of 54 attempts halted.

**Cause.** In all three, two replicas reported an unconfirmed copy, and the third an empty log with no term. `up` had waited for an entry in that replica's log, but `LastIndex` includes entries that are not yet synced,
and a stop drops those. Two copies and an empty disk [must not serve](../docs/internals/rollback-detection.md#copied-files), so the halt was right. The first suspect, the rule for copies from different times, had no part in it.

**Fix.** The start waits until each replica has applied an entry. Raft applies only entries that the replica has synced. Then 0 of 131 attempts halted.

**Cost.** A start waits for one more message from each leader.

**Test.** `TestStartWaitsForAReplicaWhoseEntriesAreUnsynced`. The test that found it is unchanged.
