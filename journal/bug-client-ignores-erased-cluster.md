# Running clients do not find a cluster that was restored into its first nodes

State: open.

Found by a model testing the operator's tools of 0.5.1. Nodes 1 to 3 had all been replaced. As the runbook says, the added nodes were stopped, and `restore --discard-writes` loaded the nodes of `cluster.yaml`.
A running coordinator dialed only the added nodes, and failed every call for the 60 s of the test, in 3 of 3 runs. With one of the first nodes left in its table, it recovered at once.

**Suspected cause.** When no node of its table answers, `Follower.runPoller` asks the seeds, but not the addresses in `storage_nodes`.

No fix has been tried yet. Idea: ask both.

**Tests.** `TestReproduction/upgrades/client-ignores-erased-cluster` is expected to fail.
