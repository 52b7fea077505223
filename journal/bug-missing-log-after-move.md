# A node without log files refused to start after a move

State: fixed.

Found by a model testing the storage engine. Every start exited with "data directory does not match the configuration".

**Cause.** The log holds the configuration of a replica. Without it, a moved replica was compared with the initial placement.

**Fix.** The missing log [is corruption](bug-missing-log-loses-writes.md), so the node rebuilds from its peers.

**Test.** `TestMovedReplicaThatLostItsLogIsRebuilt`.
