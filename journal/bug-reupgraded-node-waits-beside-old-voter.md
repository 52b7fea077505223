# After a revert and a second upgrade, a node waits for all voters beside one of 0.5.0

State: open. No fix has been tried.

Found by a model testing the fixes of recovery, in 4 of 7 runs at 2e665879, and in 0 of 3 without the rebuild. With `--assume-no-disk-rollback`, a cluster of 0.5.0 is upgraded, node 2 is rebuilt, all nodes are reverted, and nodes 1 and 2 are upgraded again.
After a power loss, nodes 2 and 3 return. One shard waits for node 1, and serves once that is back. Nothing is lost.

**Suspected cause.** Release 0.5.0 drops the replica's disk ID, while the configuration can keep it. The upgraded replica claims a new ID, which a leader of 0.5.0 does not publish.
A report of 0.5.0 has no expected ID, so `verifyReport` compares with the outdated one.

**Test.** None shows it reliably.
