# A move to a hung disk was never redirected

State: fixed.

Found by a model testing replication. While every sync of the target hung, three of six shards stayed on two copies, although another node was idle.

**Cause.** A node's report to the controller was healthy unless a disk operation had failed.

**Fix.** A [hang is a disk error](bug-hung-disk-reported-ok.md), so the controller redirects the moves and marks the node dead.

**Test.** `TestNodeWithAHungDiskIsOutOfServiceUntilItResumes`.
