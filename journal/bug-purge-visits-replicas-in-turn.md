# `node purge` takes over a minute for 2,000 replicas

State: open.

Found by a model running [every command on 2,000 shards](every-command-on-2000-shards.md). The purge took 70 s or more.

**Cause.** A node purges its replicas in turn, at about 35 ms each. No fix has been tried.

**Test.** None. `TestEveryCommandEndsOnManyShards` purges only a cluster of 67 shards.
