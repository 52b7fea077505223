# An upgrade can be neither finalized nor reverted

State: fixed.

Found by a model testing upgrades and the operator's tools. With three agents, 256 shards and a round trip of 12 ms to etcd, `upgrade finalize` exited with 1 after any timeout, in 4 of 4 runs. So it did with 15 shards and 200 ms. With 32 shards and 12 ms it succeeded.
It also failed, in 4 of 4 runs, beside a node whose volume was detached, and which was dead and rebuilt but still running. Stopping that process lets it succeed.
In both cases the first phase has stored the fence, so no node can go back. All shards serve, but watches stay refused.

**Cause.** `RaiseVersionState` reads the leases of a node's shards in turn, the command gives that request 3 s, and each attempt starts at the first shard (`node/upgrade.go`, `admin/upgrade.go`).
`selectUpgradedNodes` exempts a rebuilt dead node only if it does not answer.

**Fix.** A node reads its leases concurrently, and only the command's `--timeout` bounds that request. A dead node without replicas is exempt whether it answers or not: it has no vote, and learns the state from its peers.
The disk error of any other node now delays the fence, so a failure leaves the way back open.

**Cost.** A node that is paused between its status and the request delays the command until its connection times out, instead of 3 s.

**Tests.** `TestFinalizationWaitsForASlowNode`, `TestDiskErrorDelaysTheFenceUnlessItsNodeIsRebuilt`, `TestReproduction/upgrades/agent-finalize-never-ends` and `TestReproduction/upgrades/finalize-waits-for-rebuilt-dead-node`.
