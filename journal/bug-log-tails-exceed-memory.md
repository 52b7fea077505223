# The memory of each replica is outside the budget

State: fixed.

Found by models testing the bundled store and scale. Three nodes with 1,000 shards and `GOMEMLIMIT=384MiB` all reached about 650 MiB after 265 MiB of overwrites, and up to 812 MiB in a longer run. With 15 shards they stayed below 420 MiB. No cgroup was used.
With 4,000 shards and almost no data, such nodes refused 33, 54 and about 60% of 100 calls/s. With a budget of 3 GiB they refused none.

**Cause.** Each replica had limits of its own. An idle shard writes every two seconds, so it fills them too. Heap profiles and a reading of the code gave this list.

| Memory | Former limit | Now |
|---|---|---|
| Applied entries in the tail | 128 entries or 1 MiB per replica | Equal shares of a 32nd of the budget |
| Entries that a follower lacks | 1 MiB per leader | Beyond that share, together a 32nd of the budget |
| Entries that wait for the applier, and unflushed records beyond a table's share | 8 MiB and one entry per replica | Together an eighth of the budget. The shards that cause them take no appends from half of that, and the others only small ones at the limit. |
| Buffers of an applier | 128 KiB and more per replica | A pool for all |
| Patch offsets | 16,384 per leader | In proportion to its share of the cache |
| The index of the log, about 50 bytes per entry | None, within 512 MiB of entries of any size | The log is also truncated by its number of entries |
| The remainder, about 44 KiB per replica | Not counted | Subtracted from the budget before the caches and the pool are sized. Above half of the budget, the node logs an error at its start. |

The node does not refuse to start, since that would stop a cluster during its upgrade.

**Why it is safe.** A dropped append is a lost message, and a trimmed entry is synced and is read from the disk. A backlog ends without any further entry, so a stopped shard resumes. Truncation still requires a flush.

**What failed.** The first limit on entries gave each of 4,000 replicas only 58, and its flushes stopped the cluster. They exposed three scans of all shards after every flush: for truncation, for merges and for the size of the files. Those are now paced or replaced by a counter, and each replica adds 128 entries to the limit.

**Measurements.**

| Load | Result |
|---|---|
| 1,000 shards, 509 MiB of overwrites | 439 to 441 MiB resident |
| 4,000 shards, 100 calls/s, eight cores, three runs | No failure in 8,998 calls; at most 377 MiB of anonymous memory |
| The same on four cores | 36% were refused. Each node needs a whole core for its idle shards with any budget, so those cores are saturated. |
| `boards` at 8,000/s on three nodes, three alternating runs | 291 to 312 µs of storage CPU per transaction, against 296 to 332 before |

**Cost.** A small node keeps a shorter log of small entries, so a follower needs a snapshot sooner. The node sizes itself at its start, for its replicas or an even share of them, whichever is more.

**Tests.** `backlog_test.go`, `TestReplicasTakeTheirMemoryFromTheCachesAndThePool`, `TestNodesStayWithin512MiBUnderAllLoadsTogether`, `TestReproduction/storage/log-tails-exceed-memory` and `TestReproduction/limits/many-shards-exhaust-small-nodes`.
