# Release check of 0.5.1: old data, old programs and upgrades

A model that wrote none of the product ran these checks on three cores of a busy 32-core VM. It found no new bug.
The cases ran on 6c611771 unless marked: † is 427e9cde, and ‡ is 58a26a50. The upgrades ran on five commits from 427e9cde to f0c128c7.
The driver scripts are not in the repository; the permanent tests are the [fixtures](../docs/internals/verification.md#fixtures) and `.ci/upgrade`.

## Data of earlier releases

Each release was built from its commit. It stored about 3,000 items, among them a value of 1 MiB, 30,000 fields and the extreme counters, and was killed under load.
The new executable then opened the data. Items, versions and an export were compared with a model, before `upgrade finalize`, and after it and another SIGKILL.

| Case | Releases | Result |
|---|---|---|
| Data directories, their offline export, session tokens and retried IDs | All five | Equal |
| PostgreSQL | e4c8eb3 and later | Equal |
| etcd | 1217076†, 398f0573 | Equal |
| A backup into 9 shards, and an export into 4 | e4c8eb3 and later | Equal. `--source=old-export` ran once†, for 1217076. |
| Restore points; cursors of a feed, its partitions and a key scan; a valid and a revoked credential | 398f0573 | Equal, with nothing repeated or skipped |
| A killed backup, export, restore and import, resumed after the upgrade | 8b23ec4e, 398f0573 | Equal. So were an unfinished base and feed snapshot of 398f0573. |
| One cluster through all six releases, with two reverts | All five | Equal |
| Ten killed first starts, after a start beside old peers† | The first three | Equal |
| Large items, with seven changes of the release; an old accepted loss; unfinished moves and rotations | 8b23ec4e†, 398f0573 | Equal |
| [Rolling back to a copy](../docs/upgrades.md#rolling-back-to-a-copy), and upgrading again | 8b23ec4e, 398f0573† | Equal |

## Documented programs of 398f0573

| Program, on a new cluster | Result |
|---|---|
| The shell blocks of the quick start, API and CLI; those for feeds, credentials, backups, profiles, rotation and purging | Passed |
| The Go code of the README, `install.md` and `library.md`, and the five recipes, with the new library | Passed |
| 66 tests of the Go examples, and 6 browser tests of the board, with the new library | Passed with the changelog's step `WaiveUnknownCommit`. Without it†, a form that is sent again after an unknown outcome can get status 503. |
| The TypeScript README, with the old and the new package | Passed |
| The old TypeScript tests: 130 with the new client, and 75 with the old | Passed. One more waits for a watch to reconnect at `--max-connection-age`, which the changelog has ended. |
| The old tests of `cmd/jubilee`, with the new executable† | 70 passed, and 3 failed. Two meet changes in the changelog: `id_horizon` in the first line, and exit code 3 for copied directories. One compares the text of two cursors. |
| The commands of 8b23ec4e and 398f0573 for reads, writes, backups, restores and purging† | Passed |

No exported Go declaration or flag is gone.

## Upgrades under load

Old and new programs in Go and TypeScript committed numbered transactions, ran closures, and exchanged session tokens. Watches, feed consumers and a continuous backup ran throughout, or for 0.4.0 from the finalization on.
Each run followed [the steps](../docs/upgrades.md#steps), with a revert of one node, and SIGKILL of single nodes, all nodes, `upgrade finalize`, the backup and a consumer.
Most added 20 to 90 s of random restarts with either executable, pauses and crashes of PostgreSQL.
Some added message faults, cuts, erased disks, node changes, five replicas, `--assume-no-disk-rollback`, or backup processes of both releases.

A checker required whole transactions in every read, watch, feed, export and restore point, and real-time order except within feeds. It detected five kinds of error that were put into a record.
Each run then restored the latest point into a new cluster, and a backup from before the finalization into a cluster of the old release.

| From | Bundled store | PostgreSQL | etcd |
|---|---|---|---|
| 398f0573 | 13 runs passed | 8 passed | 2 passed |
| 8b23ec4e | 7 passed | 5 passed | 1 passed |

The longest commit, with its retries, took 14.1 s, during injected faults. Four further runs ended early. Two had errors in the scripts, and two met limits of 0.5.0 that this release fixes:

- Before any upgrade, the backup of 0.5.0 [started no base](bug-continuous-backup-never-starts-base.md) on a slow etcd. Later runs took its first point before the load.
- An agent of 0.5.0 refused an export at its limit of four pins, which also counts the snapshots of feeds.

Eight callers of 0.5.0 that each commit 14 MiB are still refused on nodes with a budget of 384 MiB‡: 3 of 24 commits succeeded, and none on old nodes. Four new callers beside four old ones had 12 of 12.

## Not covered

More than six shards in a rolling upgrade, relay cells, a load near the capacity, S3, PostgreSQL with standbys, custom stores, systemd, wrong clocks, and the board's other browser tests.
