# An old refusal for lack of space blocked a rebuild

State: fixed.

- **Found by** a model testing [the redirection of moves](bug-move-waits-for-full-target.md), which caused it.
- **Symptom.** A node refused a shard for lack of space. The shard shrank, and that node became its only target. The rebuild or drain then waited for up to an hour.
- **Cause.** The planner excluded the node, so no new snapshot corrected its report.
- **Fix.** Such a node is the last resort. A move does not go from one of them to another, which would change the table in every step.
  On real processes, with a target of 400 MiB and a shard that had shrunk from 320 MiB, a drain was still waiting after 70 s before, and took 1 s after (one run each).
- **Limit.** If several nodes have refused the shard, one gets new offers, and the next gets one when its refusal is an hour old.
- **Tests.** `TestOnlyTargetGetsAnotherSnapshotAfterARefusal`, `TestMoveDoesNotAlternateBetweenTargetsWithoutDiskSpace`.
