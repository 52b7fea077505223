# Final history check of 0.5.1

At commit 20478bbc, by a model that wrote none of the code. **No run lost an acknowledged commit or gave a wrong answer**, in 555,154 calls with 128,995 commits.
The load program and checker extend those of [the earlier check](history-check-of-0.5.1.md), and are not in the repository.

## Method

Unchanged nodes, coordinators and backups ran as separate processes, up to three clusters at once on four cores of a busy machine. Each run had 20 to 130 s of load.
Sessions moved between the Go library, TypeScript, gRPC, JSON and `Execute`. Most runs also lost, repeated and delayed messages, and killed or paused clients, coordinators and backups.

The checker replays the commits on a model. Every read, closure run, condition, watch result and snapshot must fit one position that respects its session and real time, and every stated outcome must be true.

- **Watches** must give a result or an interruption within 14 s of a change. That is checked for Go and TypeScript.
- **Feeds** must have each commit once and whole, across cursors, interfaces and partitions, and real-time order at the end of each unit.
- **The contractor** is removed, and a session without a token then posts a card. Of 12,398 cards, 45 had a lower version than their removal, and 283 had only the token of an unknown removal. No read, watch, unit or snapshot had a card with the old list.
- **Restore points** must have no commit that was submitted after their time, and all that were acknowledged before the previous point, with 100 ms of tolerance. 13 were restored into new clusters, where 520 retries applied nothing again.
- **A power loss** stops an ext4 volume on a loop device, and kills its process. It discards the page cache, and discards or tears the unflushed writes. A node returns with a new boot ID and an empty runtime directory.

## Runs

The snapshots are exports, backups, restore points, restores and those of feeds.

| Configuration | Faults | Calls | Commits | Watch results | Feed transactions | Snapshots | Violations |
|---|---|---|---|---|---|---|---|
| 3 nodes, 9 shards, `id_retention` 5 s | Kills (one, two, all), pauses, an empty or old disk, cuts of nodes, links, clients and shards, slow links, resets, TCP packet loss | 51,424 | 19,400 | 991 | 52,577 | 40 | 0 |
| The same, faults of up to 18 s | Two kills, pauses, cuts of a node, clients and shards | 38,253 | 17,130 | 1,979 | 49,423 | 27 | 0 |
| Power loss | One, two or all nodes; all with one empty disk; stalled, slow and failing disks; restarts beside a dead node | 25,355 | 8,966 | 625 | 25,764 | 33 | 0 |
| Power loss, items of megabytes | One, two or all nodes, also just after a kill | 7,092 | 2,269 | 0 | 501 | 4 | 0 |
| `--assume-no-disk-rollback` | Power loss of one, two or all nodes, an empty or slow disk, a cut | 14,966 | 5,165 | 431 | 4,934 | 9 | 0 |
| Five replicas on 6 nodes, with relays | Two nodes killed, paused, cut off, emptied or old; power loss of two or all, also with two empty disks; a drain | 14,211 | 5,035 | 347 | 13,408 | 30 | 0 |
| 2,000 shards on 3 nodes | Kills (one, all), a pause, cuts of a node and of shards | 8,340 | 3,131 | 110 | 1,542 | 9 | 0 |
| PostgreSQL | Agents killed, paused and cut off; the server killed, paused, slow or without power | 22,104 | 7,191 | 550 | 18,798 | 30 | 0 |
| PostgreSQL with a synchronous standby | Promotions after kills of both; kills and pauses of servers and agents | 10,805 | 3,503 | 298 | 10,607 | 26 | 0 |
| etcd, 3 members | As for PostgreSQL; all members lose power at once | 9,708 | 3,225 | 237 | 5,890 | 21 | 0 |
| Removals and cards only | Kills, pauses, cuts, slow links | 9,079 | 4,938 | 456 | 26,398 | 22 | 0 |
| The same, with unequal shard clocks | Takeovers beside cut-off shards and slow links | 12,552 | 10,791 | 0 | 39,712 | 15 | 0 |
| Real-time order of reads and conditions | Kills and terminations | 2,619 | 1,189 | 0 | 0 | 0 | 0 |
| Overload by about 1,070 sessions | Kills, pauses, cuts | 198,402 | 8,268 | 74 | 639 | 3 | 0 |
| Overload of 210 shards, round trips of 60 ms | Shard 0 or its leader killed, paused, slow or cut off | 77,666 | 10,185 | 295 | 20,255 | 1 | 0 |
| Contended closures, and indexes of 1,200 keys | None | 18,060 | 6,367 | 395 | 20,215 | 20 | 0 |
| Large items, nodes of 200 MiB | Kills, pauses, cuts, an empty disk | 2,859 | 1,454 | 32 | 4,117 | 5 | 0 |
| Nodes of both releases, Go library only | Switches of release in both directions, pauses, cuts | 19,221 | 6,365 | 0 | 0 | 0 | 0 |
| The record that is then mutated | Kills, pauses, cut-off shards | 12,438 | 4,423 | 402 | 9,120 | 12 | 0 |

The two overloads had 123,042 and 33,891 refusals.

## The checker can fail

- It reported all 29 kinds of anomaly that could be planted in these records, among them a unit that ends between the card and the removal. A 30th, for the real-time order of reads, found no call to change.
- With disks that ignore flushes, a power loss gave 1,203 reports of lost commits.
- With the nodes and coordinators of 0.5.0, the run with unequal clocks had 66 batches that ended with the card and the old list. An earlier run also reported that release's TypeScript watches, which go backward.

Earlier rounds at 427e9cde and 40f37d35 had errors of the harness, which was corrected: it dropped the token of a closed client (three cards without their removal), did not sync a copied disk before a power loss,
promoted PostgreSQL too early, and did not wait for a free snapshot slot.

## Not covered

- Progress and speed, except that every cluster recovered, collected its versions and tombstones, and completed its feeds. Under faults a unit lasted up to 25 s, and without any up to 10 s on saturated cores.
  So few units were checked on 2,000 shards (19), on etcd (21), with unequal clocks (35) and with distant consumers (5).
- Wrong wall clocks, full disks, `accept-loss`, S3, imports, service credentials and their rotation, release 0.4.0, and feeds in a cluster of both releases.
- Real power failures, more than one machine, and runs of over three minutes.
