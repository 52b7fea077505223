# With etcd authentication, agents never reported a restore

State: fixed.

Found by a model testing outside stores. After a restore of etcd, no shard served, and `status` showed only timeouts instead of the lost writes.

**Cause.** A simple token of etcd names a log index. A member that has not reached it neither accepts nor rejects the token, so the client never replaced it.

**Fix.** After a probe has timed out, the next one requests a new token. The connection and its requests remain.

**Cost.** One authentication for each probe that times out.

Test: `TestTokenOfALostLogIndexIsReplaced` in `kv/etcd`.
