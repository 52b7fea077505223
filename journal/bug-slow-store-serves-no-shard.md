# A store with 1.5 to 3 s per write served no shard

State: fixed.

Found by a model testing outside stores. With 1.7 s per PostgreSQL commit, no lease was renewed or acquired.

**Cause.** A whole poll of a lease had 3 s. It can need a read and a write, and each can wait for a call in progress. etcd's probes had 2 s.

**Fix.**

- The timeout of a poll grows with the duration of the previous one, up to 15 s. That of an etcd probe is 7 s after a slow one.
- Writes that fail or mismatch also count toward the duration that delays a lease's expiry.
- Slow reads count as several polls toward that delay. Otherwise a takeover would need 35 of them.

Leases only prevent wasted work, so safety is unaffected.

| Store | Commits of one key | Restart of all nodes |
|---|---|---|
| PostgreSQL, 1.7 s per write | 13 to 14 s | Not measured |
| PostgreSQL, 2.8 s | 20 to 42 s; the first after the slowdown exceeded 59 s | 54 s |
| etcd, 2.8 s (1.4 s per sync) | 22 to 58 s | 57 s |

**Cost.** After a poll times out, the next can wait 15 s for a store that has no timeout of its own. A sudden slowdown [needed a further fix](bug-store-slowdown-restarts-agents.md).

Test: `TestSlowestSupportedStoreKeepsOneHolder` in `internal/cluster/lease`.
