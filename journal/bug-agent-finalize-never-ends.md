# An upgrade can be neither finalized nor reverted

State: open.

Found by a model testing upgrades and the operator's tools. With three agents, 256 shards and a round trip of 12 ms to etcd, `upgrade finalize` exited with 1 after any timeout, in 4 of 4 runs. So it did with 15 shards and 200 ms. With 32 shards and 12 ms it succeeded.
It also failed, in 4 of 4 runs, beside a node whose volume was detached, and which was dead and rebuilt but still running. Stopping that process lets it succeed.
In both cases the first phase has stored the fence, so no node can go back. All shards serve, but watches stay refused.

**Suspected cause.** `RaiseVersionState` reads the leases of a node's shards in turn, the command gives that request 3 s, and each attempt starts at the first shard (`node/upgrade.go`, `admin/upgrade.go`).
`selectUpgradedNodes` exempts a rebuilt dead node only if it does not answer.

No fix has been tried yet. Idea: read the leases concurrently, within the command's timeout; exempt a node that reports a disk error.

**Tests.** `TestReproduction/upgrades/agent-finalize-never-ends` and `TestReproduction/upgrades/finalize-waits-for-rebuilt-dead-node` are expected to fail.
The figures above are of 0.5.0. Each script showed the fault on 0.5.1 too.
