# A returning node with little free space never caught up

State: fixed.

Found by a model testing recovery. A node with 15 shards of 107 MiB and 300 MiB free returned after its peers' purge. It filled its disk about every 6 s, and no replica voted after 2 minutes.

**Cause.** Every shard needed a whole snapshot beside its old replica. Four advanced together, so none ended before the disk was full, and the failure discarded all.

**Fix.** The snapshots of a node [reserve their space](bug-dead-node-rebuild-fills-targets.md) from one total, so only as many run as fit. A stalled or abandoned one gives up its reservation after 30 s.

**Cost.** With little space the transfers run one at a time, up to 2 s apart.

**Tests.** `TestSnapshotsThatFitOneAtATimeAreInstalled`, `TestStalledTransferReleasesItsSpaceForAnother`.
