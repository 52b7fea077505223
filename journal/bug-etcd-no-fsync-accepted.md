# An etcd member that does not sync was accepted

State: fixed.

Found by a model testing the connectors to outside stores. With `--unsafe-no-fsync` and another application writing 5 MB/s, about 290 commits were acknowledged in 45 s.

The check accepted any increase of the count of syncs, but each new log segment counts one. The count must now grow by more than the
segments that can have begun meanwhile, over several probe writes. A member that was refused, or whose connection was found broken, gets
no request until it has passed again, and unreadable metrics do not lift a refusal.

**Cost:** a member that restarts is used up to 0.5 s later.

Test: `TestSyncOfANewSegmentDoesNotCountAsDurability` in `kv/etcd`.
