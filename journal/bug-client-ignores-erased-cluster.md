# Running clients do not find a cluster that was restored into its first nodes

State: fixed.

Found by a model testing the operator's tools of 0.5.1. Nodes 1 to 3 had all been replaced. As the runbook says, the added nodes were stopped, and `restore --discard-writes` loaded the nodes of `cluster.yaml`.
A running coordinator dialed only the added nodes, and failed every call for the 60 s of the test, in 3 of 3 runs. With one of the first nodes left in its table, it recovered at once.

**Cause.** When no node of its table answers, `Follower.runPoller` asks the seeds, but not the addresses in `storage_nodes`.

**Fix.** A client then also asks up to 4 random nodes of `storage_nodes` that its table lacks, or has at another address.
Asking all of `storage_nodes` was rejected: in an overload, each client would start a handshake with each of 400 nodes about once a second. A cluster that still has its first nodes gets no further connection.

**Tests.** `TestClientFindsARestoredClusterOnNodesThatItsTableLacks`. `TestReproduction/upgrades/client-ignores-erased-cluster` repeats the case on real processes.
