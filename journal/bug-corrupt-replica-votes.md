# A replica with unverified table files counted as an intact copy

State: fixed.

A model found it among the manual's limits. A start verifies table files for 1.5 s, and left the rest to a scrub of up to 3 hours. Meanwhile `status` showed the node
as healthy, and `node wait-stoppable` let an operator stop a peer, which could leave one intact copy running.

The node now reports unverified files until its first scrub has ended. `status` shows that, and `wait-stoppable` does not count its replicas. That scrub has no rate limit,
only the budget of background jobs.

Such a replica still votes. A vote and an acknowledgment state only the term and the log, which are verified whole, and a table block is verified before it is served or sent.
Withholding them would turn each restart into an outage of one replica for a read of the whole disk, and would make no answer safer.

**Cost:** each step of a rolling restart waits until the previous node has read all its table files. That was not measured on a large disk.

Tests: `TestNodeReportsSkippedTableFilesUntilTheyAreVerified` and `TestNodeIsStoppableOnlyWithTwoCurrentPeers`.
