# A node whose disk filled after each reopening was never rebuilt elsewhere

State: fixed.

Found by a model testing the operator's procedures. A node with less free space than a snapshot failed 11 times, and was still active after six times the dead node timeout.

**Cause.** Each failure deleted the partial snapshot, so the reopening succeeded, and one healthy report reset the controller's timer.

**Fix.** After a failure or hang that recurs within an hour, the node reports itself unhealthy for 20 s. While a replica catches up, it does so for twice the interval of the recurrence in addition.
A first failure is exempt, so that a long rebuild after one corrupt block does not get the node marked dead.

**Cost.** A node that an operator has repaired after two failures counts as out of service for that long.

**Test.** `TestDiskThatFillsAfterEachReopeningIsNeverReportedHealthy`.
