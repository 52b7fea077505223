# Every command on 2,000 shards

Most tests have 15 shards and no delay, so loops over shards in turn went unnoticed. `TestEveryCommandEndsOnManyShards` runs the commands once on three nodes with 2,000 shards.
Clients reach the nodes through a proxy with a round trip of 60 ms. It checks results, and its only limit is 5 minutes per step. A model made these runs, one each, on four cores of a host with a load average of 90 to 170.

| Network and background commits | Backup | Export | Key scan | Feed snapshot | Whole test |
|---|---|---|---|---|---|
| All links delayed by the fault hooks, 1% loss, a commit each 50 ms | 119 s | 90 s | 56 s | Stopped | Stopped |
| Proxy, 1% loss, a commit each 50 ms | 48 s | 51 s | 43 s | 152 s | 345 s, with a purge of 70 s |
| Proxy, no loss, a commit each 4 s (the default) | 89 s | 57 s | 17 s | 28 s | 165 s |

These steps run at the same time, beside a continuous backup, and the nodes saturate the cores. Their barriers probably refuse each other's pins; the shares were not measured.
`-drop-probability 0.01 -commit-interval 50ms` gives the second row.

**Finds.**

- [A feed's snapshot read eight shards at a time](bug-feed-snapshot-reads-eight-shards-at-a-time.md).
- A backup's window shrank by 512 KiB for each late page, even an empty one, and so stayed at two shards. The last page of a shard now counts by its size. `TestLateSmallPagesDoNotSerializeTheShards` took 50 s of virtual time before, and takes under 18 s.
- `node purge` visits the replicas of a node in turn, at about 35 ms each. That is unchanged, so the test purges only the restored cluster of 67 shards.

**Not covered.** The test moves no replica, and runs neither `node replace`, `activate`, `set-address`, `accept-loss`, `release-snapshot`, the rotation of tokens, the TypeScript client nor an outside store.
The links between nodes have no delay, and neither have those of the coordinator, or any after the placement has changed.
