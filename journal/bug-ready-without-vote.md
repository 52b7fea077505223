# `/readyz` answered 200 for an empty node without a vote

State: fixed.

Found by a model following the runbook. A node returned with an empty disk while its replicas were being rebuilt elsewhere. It was ready at once, and the next stop took two of four shards down.

**Cause.** Every non-voter of a group with four members had the role `learner`, which does not fail the `recovery` check.

**Fix.** A non-voter is a `learner` only beside three voters, and otherwise `recovering`. That also corrects the metric of roles and the controller's count of voters.

**Cost.** The node that receives a dead node's replica is not ready either until that replica votes.

**Test.** `TestDemotedReplicaIsRecoveringWhileItsReplacementIsRebuilt`.
