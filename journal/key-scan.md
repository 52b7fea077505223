# Key scans

The rule is S13 of [snapshots.md](../docs/internals/protocol/snapshots.md).

## The problem

A review by a model needed `export` and the admin certificate to find 605 of 452,000 keys. That took 7.3 s, and by calculation 7 hours to 6 days for 20 TB. A migration through that pipe could not resume, and raised the foreground commit median from 16 to 149 ms.

## Options

| Option | Why not |
|---|---|
| A pinned snapshot with bounds | There are only four pins, each pauses all commits briefly, and a cursor would expire with its lease. |
| An index item per declared prefix | It holds 100,000 keys, makes one key hot, and needs a backfill, which needs a scan. |
| The agent resolves each record with versions | It would load keys and query status shards, as a second copy of Read. |
| **The agent reads only the store, and the client reads the uncertain keys** | Chosen. |

The API returns one page per call instead of a stream. A coordinator then keeps no state and needs no further limit, and any HTTP client can use it.

## The argument

A Prepare's version is in the key's data record before its reply (C4), and the store's scan is linearizable. So a record that is scanned has every commit that was acknowledged before the request, as its base or as a version.

- A key that exists throughout has an existing base or a version, so it is listed or uncertain. A Read then finds it.
- A listed key has a committed base, and exists under every outcome of its versions. So no uncommitted key is returned, nor one whose deletion was acknowledged before the scan.
- Each shard's keys are scanned once in ascending order, and a key's shard depends only on the shard count, which the cursor's checksum covers.

Since the agent uses none of its own state, a deposed one answers correctly too.

## Rounds and pauses

A rare prefix costs one request per shard, and 2,000 sequential ones would take 10 s. So a page asks 1, 2, 4 and up to 64 shards at once while they have few keys, and one at a time while a shard has more.
After a round whose replies report foreground load, the scan waits nine times as long as that round took. A slow shard therefore slows it further.

## Measurements

Three nodes and the clients shared four cores of a busy host, with 450,000 values of 600 B on 15 shards. Each time is that of the whole command.

| Case | Result |
|---|---|
| 605 keys | 0.07 to 0.09 s |
| All keys | 1.5 to 1.9 s |
| All keys, while a node is paused for 4 s, or is killed | 450,000 keys, each once |
| Beside `boards` at 3,000/s | 19,000 to 29,000 keys/s |
| The commit median of that load, in alternating runs | 17.7, 17.5 and 11.5 ms without a scan; 18.1, 9.7 and 14.4 ms with one |
