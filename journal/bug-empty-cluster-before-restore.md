# An erased cluster serves as empty until its restore begins

State: open. 0.5.0 has it.

Found by a model restoring into the erased nodes of the same cluster, and reproduced on real processes. After `node bootstrap --discard-writes`, an open watch ended with a failed condition.
A new session removed a member, which was acknowledged and left no item. The restore then succeeded and brought the member back, who read that session's next card.
A write that leaves an item is not lost: the restore refuses the cluster.

**Cause.** `restore` needs running shards, and only it closes them. A new cluster has the same interval, but no application has its files yet.

**What has changed.** [Sessions from before the loss](bug-same-id-restore-keeps-sessions.md) are refused in that interval, and a watch first reports an interruption. New sessions are not.
The runbook now has this procedure, which begins with stopping the applications.

**Options, none built.**

- Start the shards closed. The command cannot tell whether a restore follows, and its documented result is an empty cluster that serves. That default would stop every script that erases a cluster to start again.
- Let `restore` refuse a cluster that has acknowledged any commit. No durable trace of such a deletion remains, and the watches would still end.
- Let `restore` bootstrap the shards itself, closed. This is the right fix. Every node must refuse other traffic from before the bootstrap until the shard record says that it is closed, also across a restart.
  Closing them right after the bootstrap only shortens the interval. That needs a new field in the forced configuration, which was not attempted.

**Test.** `TestRemovalBetweenBootstrapAndRestoreIsRefusedOrLasts`, expected to fail.
