# An empty etcd at the first address stopped every shard

State: fixed.

Found by a model testing the connectors to outside stores. An empty etcd on a reinstalled host is its own leader, so it got every request,
although the real cluster had its quorum. Such a member is now [excluded](bug-etcd-empty-member-reads-absent.md), and logged.

Test: `TestEmptyEtcdAtAListedAddressIsNeverUsed` in `kv/etcd`.
