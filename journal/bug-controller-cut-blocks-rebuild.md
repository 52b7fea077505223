# One cut link of the controller blocked a rebuild

State: fixed.

Found by a model testing membership. The controller could not reach a healthy node, and a peer of that node died. Their shards stayed at two copies, and `status` said that fewer than two replicas voted.

**Cause.** Probes used only the direct link, so the healthy node counted as dead.

**Fix.** A node that has missed a probe is also probed through the other replicas of shard 0, which relay its report. Reports only choose moves, so safety does not depend on their path.
The rebuild then chose the controller as its target, and waited for the same link. So a rebuild whose target lacks a survivor's answer for 30 s now gets another target.

**Cost.** Up to eight more messages per probe of such a node.

**Test.** `TestDeadNodeIsRebuiltWhileTheControllerCannotReachItsPeer`, on real processes, and `TestRebuildLeavesATargetThatCannotReachASurvivor`.
