# Following the manual as a new user

A model that wrote none of the code followed the README and each page of `docs/` from a fresh clone, on real processes, with its own
PostgreSQL 18 and etcd 3.7. It also read each caveat as a question: what happens to someone who has not read this? The machine was a
shared 32-core VM with a load average of 60 to 115.

## Defaults that were unsafe

| Finding | How it showed | Options | Choice |
|---|---|---|---|
| Each client command had its own session, so the manual's own revoke-then-post was not ordered. | Three successive `put` commands got falling versions: `1a62f2…`, `1a5270…`, `1a2522…`. A concurrent read may then see the post without the revocation. | Teach `--session-token`, which leaves the default unsafe. Read every shard's clock first, which makes each write need all shards. Keep the token in a file. | A file per cluster in the user's cache directory, merged under a lock. The test advances one shard's clock, and fails without the file. |
| `bench` read `JUBILEE_CONFIG`. | The manual says to export it, and elsewhere shows `jubilee bench --workload boards` as using a temporary cluster. Together they load 200,000 keys per node into the live cluster, for good. | A confirmation flag, or no variable. | No variable for this one flag. |
| An idle cluster fills an etcd that has default settings. | 665 revisions and 151 KB in 12 s with 15 shards, which reaches the quota of 2 GiB in about 47 hours. etcd then refuses the writes of every application. There was only a log warning. | Compact, which discards other applications' history. Refuse at `init`, but a new etcd shows no sign of its compaction setting. Stop before the quota. | Stop at 70% in use, and resume after a compaction. The quota counts the file's free pages too, so at 90% the alarm came first. At 80% the file was at 88 to 96% of the quota, and occasionally reached it. |
| A lost directory locked users out of intact data. | The README put it under `/tmp`. No command could issue credentials for an existing cluster ID, and the table refused any other. | | `init --cluster-id`, which only reads the store. Tried on PostgreSQL, etcd, and the bundled store with an added node. The examples use `data`, which Git ignores. |
| After `set-address` of a node in `storage_nodes`, running clients never followed. | Commits on its shards failed with "connection refused" for the old address, while `status` with an edited file was healthy. | The table always wins: then no edit can repair a cluster whose shard 0 is down. Try both addresses: a copy of a cluster would reach the original. | The table lists each node's former addresses, and a file that has one of them loses. `status` needed a second fix, because it asks each node before it has the table. |
| The rolling restart in the manual went on after a failed `wait-stoppable`, and named a unit that does not exist. | By reading. | | Corrected. |

Smaller corrections: `status --json` called an outside store's error `disk_error`, while the text called a full disk a store error. Two
variables were spelled `P_99`. CI skipped the test of the alert rules, because conda-forge's Prometheus has no `promtool`; Debian's has.

These remain, and the manual states them: two reads are two snapshots; a post proceeds if the session's earlier unknown commit settles as
aborted, unless it names that ID; a cluster whose data directories are all deleted starts empty. For a few seconds after PostgreSQL stops,
`status` still counts some shards as serving (11 of 15 after 3 s), although each node shows the error.

## The two commands on two cores

Other processes shared those cores.

| Command | Commit | Caches | Time | Result |
|---|---|---|---|---|
| `go run ./cmd/jubilee demo` | `f948371` | Empty | 4 min 35 s | Passed |
| `go test ./...` | `f948371` | After the demo | 10 min 38 s | Two failures |
| `go test ./...` | `ab72686` | Warm | 10 min 7 s | Passed |

- `TestRollingRestartFailsNoTransaction` was starved: a node got 2.5 s of CPU in 50 s, and took up to 9 s to restart, while the load stayed
  open-loop. Commits passed their deadline of 30 s. Between the two runs, the test's load was bounded to 16 transactions in progress.
- `kvtest`'s largest batch through the network reported a mismatch although both values were stored. The remote client repeats a batch that gets
  an error, as after the election that such a batch can cause; the election itself was not observed. The contract permits that mismatch, so the clause
  was wrong. It now accepts it there, and still compares the values. It also compares the version with that of a read, which it did not before.

The slowest packages are `placementtest` (211 s) and `storagetest` (166 s).

## What worked unchanged

- Thirteen wrong values of `--store` or `--store-prefix` each gave a one-line error within 0.1 s. None showed a password or left a table behind.
- 93 variants of `cluster.yaml`, a commit request and an import file, as editors and other tools write them, gave no misreading. Each refusal
  named its cause, though a commit request gets only the position of a syntax error.
- A module outside the checkout ran revoke-then-post on PostgreSQL. A dump by `psql` was imported, backed up, and restored into etcd.
- Prometheus scraped all five processes with the supplied configuration. All 24 queries of the dashboard were valid, and 23 had data.
- The examples of the first release pass against this library, and none of its flags or fields of `status --json` is gone. A cluster that it created
  opened with its own credentials and session token.

The systemd units were only verified then; [they ran later](monitoring.md#the-units-the-dashboard-and-a-collector). The dashboard was not opened in Grafana.

## Fixtures

An undecided transaction lives for about a second, so the writer abandons nine commits at once and kills all nodes. Whether it was in time cannot be seen
through the product, which settles them on start. The test therefore first starts the nodes with `--external-agents`, and scans the raw records.

The IDs are from 2020 and the retention is 50 years, so that outcomes and request digests stay testable on any machine's clock. A second run shortens the
retention, which is the case of a directory that is opened much later. The same writer compiles in the checkout of `a4de8f6`, which wrote version 2. Each
archive has 250 KB.

## Second pass, before the release after e4c8eb3

Another model repeated this on commits `787c031` to `b637f3d`, on a shared 32-core VM with a load average of 20 to 35.

| Command, on two cores | Caches | Time | Result |
|---|---|---|---|
| `go run ./cmd/jubilee demo` | Empty | 3 min 0 s | Passed |
| `go test ./...` | After the demo | 12 min 43 s | Two failures |

| Failure | Cause | Fix |
|---|---|---|
| `TestIntervalFollowsUtilization`, always on two cores | Its task was in the stage Send, which occurs twice per cycle. On more cores, overlapping cycles hid the doubled cost. | A stage that occurs once; the same bound |
| `TestLocksOfAnUnresponsiveAgentAreReleased` | Debian's PostgreSQL 15 was in `PATH`, and has no `transaction_timeout`. | The test is skipped there. `.ci/stores` requires it, on PostgreSQL 18. |
| `TestNoInputIsMissed` took 7 minutes with `GOMAXPROCS=1` | It spins, and so waits for a preemption at each of 20,000 writes. | Skipped on one thread, where its race cannot occur |

The shell examples of the manual ran on loopback, with smaller rates and sizes. Those that need several hosts, systemd, Prometheus or `grpcurl` did not run.
92 variants of `cluster.yaml`, a commit request and an import file gave no misreading.

| Caveat | Decision |
|---|---|
| "Keep it out of version control": `git add .` in an application would commit every key. | A new credentials directory has a `.gitignore`. |
| A connection to an outside store is verified only if its URL asks for that. | Stated in the security page. Another default would refuse URLs that libpq and release e4c8eb3 accept. |
| On PostgreSQL before 17, a paused agent keeps its row locks. | Kept: it costs availability, not data, and a refusal would stop existing clusters. |
| Two old disks could serve after 2 s without the demoted replica. | [Closed by sync records](storage-lost-replicas.md#two-old-copies) |

### Test tools

- The fault test of a large cluster ran an executable with injected `println` calls. It was first split into a run of the shipped one, and a test that used Go's coverage counters to show that
  the same thresholds start each mechanism. I thought one test impossible, because a killed process writes no counters, and so left no test that a mechanism ran *during* the faults.
  Counters in the product would show that, but would be on the request path for one test. A later [review](safety-reviews.md#changed-fault-tests) restored the single test.
- `storeserver` and `testbinary` stay apart. They share no code, and one package would link the PostgreSQL client into every test that only starts `jubilee`.
- The test that no commit is canceled on PostgreSQL slept for 1 s. It now counts cancel requests at a proxy, and fails with 2 of them if the adapter's guard is removed.
