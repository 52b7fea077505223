# Release check of 0.5.0 as a user

A model that wrote none of the product's features ran these checks on b4e80758, on four cores of a busy 32-core VM. Each was also rehearsed an hour earlier, with the same result.
The driver scripts were not kept; the permanent tests are the [fixtures](../docs/internals/verification.md#fixtures), `.ci/upgrade` and `.ci/clients`.

## Data of earlier releases

`.ci/upgrade` runs only 8b23ec4e, and the fixtures are small. So each release was built from its commit, and wrote a new cluster with `jubilee up --shards 6`:

1. Through HTTP/JSON, it stored 20,000 items with random values, fields and counters, a value of 1 MiB, a list of 30,000 fields, an empty item and the largest counter. It then deleted 900 keys.
2. It ran `backup` and `export`, if it had them.
3. Sixteen callers added to eight counters per transaction, until every process got SIGKILL.
4. The new executable ran `up` on the directory, and settled the unknown IDs.

Every item and version was compared with the old release's own reads, and `jubilee export -` with the script's model. A retry of a committed ID and an old session token were tried too.
That was done before `upgrade finalize`, after it, and after another SIGKILL. The backup was verified and restored into 9 shards, and the export imported into 4.

| Release | Directories: 19,113 items | Commits before the kill: acknowledged; unknown; of those, committed | Backup | Export |
|---|---|---|---|---|
| a4de8f6 | Equal | 844; 10; 1 | It has none | It has none |
| e4c8eb3 | Equal | 614; 10; 3 | Format 1, equal | Equal |
| 1217076 | Equal | 909; 6; 3 | Format 2, equal | Equal |
| 8b23ec4e | Equal | 735; 11; 0 | Format 3, equal | Equal |

All eight counters equaled the acknowledged plus the committed unknown transactions. The two older exports were imported with `--source=other`, to skip the wait.
The documented `--source=old-export` was run once, with 20 items of 1217076: it took 635 s, and they were equal. Old data in PostgreSQL or etcd was not checked here.

## Documented programs of 8b23ec4e

All ran against a cluster of the new executable.

| Program | Result |
|---|---|
| The shell blocks of `quick-start.md` and `api.md`; reading and writing in `cli.md` and `own-store.md`; `profile`, `node purge` and `rotate` in `operations.md` | Passed unchanged. `rotate` needed `JUBILEE_CONFIG`, which that page omitted. |
| The Go program of `install.md`, with the old library and with the new | Printed `true`, `false`, `false` |
| The program of the TypeScript README, with the old package and with the new | Printed `welcome`, `access denied` |
| The old TypeScript client's tests: `TEST_JUBILEE_BINARY=NEW npm test` | 96 of 96 passed |

The old `examples/`, and the examples of `jubilee`, `jubileetest` and `jubileeagent`, passed their own tests in another module with the new library. Blocks that need other hosts, systemd or root were not run.
Some documented commands change on purpose, and the changelog has their upgrade steps: `node undo` is gone, `import` of your own file needs `--source=other`, and accepting a loss can need `--discard-writes`.

## The README's commands

They ran in a fresh clone, as the user `nobody`, under `taskset` on two cores. Other work kept the host's load average mostly between 60 and 270, and some of it used those cores.

| Commit | `go run ./cmd/jubilee demo`, empty build cache | Compiling the tests | `go test ./...`, compiled |
|---|---|---|---|
| 3bef7bfa | 2 min 36 s, with the downloads | 2 min 4 s | 3 min 46 s |
| 138d038d | 3 min 22 s | 2 min 24 s | 4 min 31 s; again, 4 min 57 s |
| a4b543e4, after four more tests left the quick tier | | | 4 min 14 s; one test failed, see [below](#findings) |
| 31af6e24, while the host became quiet | | | 3 min 39 s |

The other runs passed. The target of 5 minutes is met, with little slack on a busy host, and only once the tests are compiled.

`go test -tags documentation -run '^TestDocumented' ./cmd/jubilee` passed. It installs the command and the library from a Git URL outside the checkout, by the blocks of `docs/install.md`, and runs
the quick start, the API's examples and the recipes. At 463d3019, the quick start and the recipes also passed on etcd.

## New calls of the TypeScript client

One program used the packed and installed client against `jubilee up`.

| Call | Check |
|---|---|
| Referenced keys | 3,000 cards in order, with one absent; a descending page |
| `scanKeys` | All 2,999 keys, also when resumed from a cursor, and from three partitions. A cursor of another prefix is refused. |
| `runTransaction` | 16 callers made 160 increments of one value. A closure that throws writes nothing. |
| `scanChanges` | Those 160 values in order; a snapshot with every item; `not_found` for an absent feed |
| `watchItems`, and a feed with `follow` | Both saw all 60 additions across SIGKILL of a coordinator and of a storage node. The watch ended at the member's removal, without the later card. |
| Credentials | Reads, writes, scans, feeds, watches and references outside the prefixes were denied. A revocation ended an open watch, and later calls got `unauthenticated`. |

## Files that users type

A script rewrote each sample as editors and other programs save it, for example with other line ends, encodings, comments and spellings. None crashed or was misread.

| File | Variants | Same result | Other text, stored byte for byte | Refused with exit code 2 |
|---|---|---|---|---|
| JSON Lines for `import` | 46 | 12 | 20 | 14 |
| A request for `commit` | 25 | 17 | | 8 |
| `cluster.yaml` | 27 | 22 | | 5 |
| `ca.crt`, `client.key`, `session-token.key` | 32 | 27 | | 5 |

The refusals name the line, the member or the file. A `cluster.yaml` inside a Markdown fence gets only the parser's "found character that cannot start any token".

## Findings

| Finding | Change |
|---|---|
| On an outside store, `credential add` advised to run `upgrade finalize`. The refusal preceded any connection, so the client assumed cluster version 4. | It names the outside store. |
| No fixture had the files of a finalized cluster. | `cluster-v5-finalized.zip`. Feed records and credentials still have no fixture. |
| `TestRefusalOfAShortTimeoutDoesNotRefuseLongerOnes` failed in 62 of 1,500 runs. | The test was wrong, and [has changed](test-changes-0.5.md). |
