# An erased cluster serves as empty until its restore begins

State: open after an explicit `node bootstrap`. The manual's procedure, `restore --discard-writes`, has no such interval. 0.5.0 has it.

Found by a model restoring into the erased nodes of the same cluster, and reproduced on real processes. After `node bootstrap --discard-writes`, an open watch ended with a failed condition.
A new session removed a member, which was acknowledged and left no item. The restore then succeeded and brought the member back, who read that session's next card.
A write that leaves an item is not lost: the restore refuses the cluster.

**Cause.** `restore` needs running shards, and only it closes them. A new cluster has the same interval, but no application has its files yet.

**Options.** Only the last was built.

- Let `node bootstrap` start the shards closed. It cannot tell whether a restore follows, and its documented result is an empty cluster that serves. That would stop every script that erases a cluster to start again.
- Let `restore` refuse a cluster that has acknowledged any commit. No durable trace of such a deletion remains, and the watches would still end.
- Close the shards right after their bootstrap. That only shortens the interval.
- Let `restore` bootstrap the shards itself, closed from their first configuration on.

**Fix.** `restore --discard-writes` does that. The flag is required for the same reason as in `node bootstrap`: unmounted volumes look erased. It refuses a cluster of which only some shards are erased, since those would stay closed.
The runbook, `status` and the refusal of `node bootstrap` name this command. [Sessions from before the loss](bug-same-id-restore-keeps-sessions.md) are refused on either path.

**Safety.** An agent serves only after a configuration is committed, and every configuration of the shard has the mark. With the mark, it refuses all other traffic until the shard record has a restore's time.
The write that stores that time also closes the shard (S8), so the shard first opens when a restore ends. A node of an earlier release ignores the mark.

**Cost.** One atomic load per request.

**Tests.** `TestErasedClusterServesNothingBeforeItsRestore` and `TestRestoreStartsNoShardOfAPartlyErasedCluster`. For the explicit bootstrap, `TestRemovalBetweenBootstrapAndRestoreIsRefusedOrLasts` is expected to fail.
