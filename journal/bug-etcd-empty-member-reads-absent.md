# An empty etcd at a listed address answered reads

State: fixed.

Found by a model testing the connectors to outside stores. One host was reinstalled, and ran an empty etcd. While the real leader paused, saved keys read
as absent, and a read on the condition that a user is not banned returned the card.

Nothing checked that a listed address belonged to the cluster, and [loads were not verified](bug-vanished-shard-cached-as-absent.md).

Each probe now reads the lease of the cluster's first shard. Once any member has shown it, one that lacks it gets no request, and its term,
settings and size are ignored. The etcd cluster ID alone would not say which side is the right one. Two clusters that both have the keys
are refused. The fragments of an absent head are deleted only on the condition that it is still absent.

Test: `TestEmptyEtcdAtAListedAddressIsNeverUsed` in `kv/etcd`.
