# A move never finished while its source was partly reachable

State: fixed.

Found by a model testing membership. With the link between a replaced node and its successor cut, the successor got no replica. The same happened to a dead node that could still send.

**Cause.** A new replica needs the report of every voter, and the leader demoted a leaving voter only if it was silent. A leaving leader that could not reach its replacement also kept leading.

**Fix.** A learner that lacks exactly one report names that node in its requests. If that is a leaving voter for 6 s, the leader demotes it, and does not promote it until 2 s after the
last such request. The learner joins meanwhile, and the old replica votes again during the rebuild. A leaving leader that has no Raft message from its replacement for 6 s hands over.

**Safety.** Only the time of existing steps changes. The demotion is the [usual joint change](storage-membership.md): both remaining voters are current, and the follower has answered after the timeout.
The learner still needs the reports of all voters of its configuration.

**Rejected.** Demoting whenever the learner has not joined would leave two voters for as long as it waits for a voter that stays.

**Cost.** About 2 s with two voters, and one needless handover if the replacement is down. A move still waits while its target cannot reach a voter that stays.

**Tests.** `TestMoveFinishesWhileItsSourceIsPartlyReachable` and `TestSourceKeepsItsVoteWhileTheTargetWaitsForAnotherVoter`, both in the simulation.
