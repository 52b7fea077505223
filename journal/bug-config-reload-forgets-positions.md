# An edit of cluster.yaml made a running client accept an older state

State: fixed.

Found by a model testing recovery. A library client wrote 12 keys. All nodes stopped, `seeds` was added to `cluster.yaml`, and old copies of all disks
started. The client read the old values of all 12 keys without an error.

**Cause.** Each change of the seeds, nodes or credentials directory created a router with no shard positions and the initial placement version.
A coordinator also opened a whole new client for other credentials.

**Fix.** A `router.Factory` lasts as long as the library client or the coordinator process. Its routers share the positions of each cluster ID, and keep
refusing the nodes of a history before that of the last placement table. Addresses still come from the edited file.

**Cost.** The positions of a former cluster ID stay in memory, about 80 bytes per shard.

**Tests.** `TestClientAndCoordinatorRefuseOldDisksAfterAConfigReload` and `TestClientRefusesANodeOfAnEarlierHistory`.
