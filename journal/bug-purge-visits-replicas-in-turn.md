# `node purge` takes over a minute for 2,000 replicas

State: open.

Found by a model running [every command on 2,000 shards](every-command-on-2000-shards.md). The purge took 70 s or more.

**Cause.** A node purges its replicas in turn, at about 35 ms each.

**Attempt.** Purging 8 replicas at once overlaps the waits for file removals, but the engine still runs one merge at a time, with its flush and its syncs.
On three nodes with 400 empty shards, 12 purges took 13.5 to 55.7 s (median 17.2) before, and 8.3 to 26.4 s (median 15.7) with it. The host was overloaded, so that shows no gain, and the change was dropped.

**Test.** None. `TestEveryCommandEndsOnManyShards` purges only a cluster of 67 shards.
