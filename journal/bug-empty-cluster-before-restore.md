# An erased cluster serves as empty until its restore begins

State: fixed.

0.5.0 has it. Found by a model restoring into the erased nodes of the same cluster, and reproduced on real processes. After `node bootstrap --discard-writes`, an open watch ended with a failed condition.
A new session removed a member, which was acknowledged and left no item. The restore then succeeded and brought the member back, who read that session's next card.
A write that leaves an item is not lost: the restore refuses the cluster.

**Cause.** `restore` needs running shards, and only it closes them. A new cluster has the same interval, but no application has its files yet.

**Options.** The last was built first.

- Let `node bootstrap` start the shards closed. It cannot tell whether a restore follows, and its documented result is an empty cluster that serves. That would stop every script that erases a cluster to start again.
- Let `restore` refuse any cluster that has acknowledged a commit. That would also refuse a new cluster after a test write and its deletion, which 0.5.0 accepts.
- Close the shards right after their bootstrap. That only shortens the interval.
- Let `restore` bootstrap the shards itself, closed from their first configuration on.

**Fix.** `restore --discard-writes` does that. The flag is required for the same reason as in `node bootstrap`: unmounted volumes look erased. It refuses a cluster of which only some shards are erased, since those would stay closed.
The runbook, `status` and the refusal of `node bootstrap` name this command. [Sessions from before the loss](bug-same-id-restore-keeps-sessions.md) are refused on either path.

**Safety.** An agent serves only after a configuration is committed, and every configuration of the shard has the mark. With the mark, it refuses all other traffic until the shard record has a restore's time.
The write that stores that time also closes the shard (S8), so the shard first opens when a restore ends. A node of an earlier release ignores the mark.

**Cost.** One atomic load per request.

**Second fix.** After an explicit `node bootstrap --discard-writes`, the restore still undid the removal. Now a shard whose store names an accepted loss marks its shard record at its first write, unless that is a restore's.
`restore` refuses a cluster with such a shard, with exit code 2. The remedies, a new cluster or `restore --discard-writes` into erased nodes, both refuse the sessions that wrote. A bootstrap and a restore without a write between them work as before.

**Safety.** The agent proposes the mark when it accepts the Prepare, and stores it before any version. A closed shard accepts no such Prepare. `restore` checks again after it has closed all shards, so it sees the mark of every write that can commit.

**Cost.** The first write of each such shard waits for one write of the shard record. Other requests take two comparisons. The mark stays, and a write that later aborts sets it too.

**Limits.** The cluster still serves as empty after that command, which is its documented result, so watches with conditions end. A bootstrap that needs no `--discard-writes`, since no node has a trace of data, sets no mark: that cluster equals a new one.
An agent of an earlier release drops the mark.

**Tests.** `TestErasedClusterServesNothingBeforeItsRestore` and `TestRestoreStartsNoShardOfAPartlyErasedCluster`. `TestRemovalBetweenBootstrapAndRestoreIsRefusedOrLasts` required that the restore succeeds and that the removal is refused or lasts.
It now requires that the restore is refused, that the removal lasts, and that the remedy ends the session. It failed without the second fix, as do the detectors of `S8.writeAfterLoss` and `S8.storedWriteAfterLoss`.
