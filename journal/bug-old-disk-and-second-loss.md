# One old disk and a second lost one lost writes silently

State: impossible.

That state applies only to a node without sync records. If [only the second node has them](bug-sync-record-proves-loss-but-shard-serves.md), the last writes are still lost silently, and [a fix is left to try](impossibility-review.md#fixes-left-to-try).

A model found it among the manual's limits, and showed it on three processes: node 3 is down, nodes 1 and 2 commit, node 1 returns with an old copy and node 2 with an empty disk. Release 1217076 served the old values.

**Cause.** Sync records existed only with two voters, so an old copy looked like a lagging replica.

**Fix.** [recovery.md](../docs/recovery.md#old-disks) has the argument.

- Every replica keeps a record. A disk behind it counts as empty, unless some voter's log reaches the record. Two old disks and a current one thus still need no operator.
- A running replica reports the commit index that it last heard of. A shard whose logs all end before that stays down, even without records.

The three processes now stay down until `accept-loss`, as they do after a rollback of all three disks.

**Cost.** One `pwrite` to memory per log sync, of 40 bytes per shard. A deliberate return to copies needs empty runtime directories, or `accept-loss`.
Two old disks also need `accept-loss` if the third node stopped shortly before them, even without a client. An idle agent stores a new ceilingTs about every 0.3 s, and its successor must start above that.

**What no node can detect.**

1. A, B and C have equal logs. The power fails, and A's disk is lost. One replica is lost, so the shard must resume.
2. As 1, but C stops first, B's disk is copied, and A and B acknowledge a write. B boots from the copy. The shard must not resume.

All three have the same disks, and empty memories, in both. Waiting whenever the remaining disks are unproven would make execution 1 need an operator. An agent or client that has seen the write need not survive either.

**Tests.** `TestOldDiskAndEmptyDiskDoNotHideALostWrite`, `TestSimulationOfRollbacks` and the scripted tests in its file. `TestOldDiskOfARebootedMachineAndEmptyDiskDoNotHideALostWrite` is expected to fail.
