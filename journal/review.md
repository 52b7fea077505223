# Independent review of the changed tests and of the code outside the simulator

This is a model's review, made independently of the writing of the code. The store, the transport and the coordinator had just been rewritten for speed,
and the deterministic simulation runs none of them.

## Changed tests

Source: `git log -p` of the store's tests, `kv/kvtest`, the simulation, the fault injector and the audit, and the removed
lines of every other test file.

| Change | Verdict |
|---|---|
| `TestFailingDisk` waits for two of three nodes | As strict. The first version, which waited for one particular node, was never committed; I judged it from `storage-fault-tests.md`. A node without a quorum does no I/O. One failing node must still report and reopen. |
| The five-second vote test closes its nodes at the end | As strict: only the cleanup changed. It restarts closed nodes on a simulated clock, so it bounds timers, and neither log replay nor file verification. |
| `C1.horizon` is listed as redundant | Accepted. C6 refuses the commit, and the mutation of that clause is detected. |
| `C7.resolve` is listed as redundant | Accepted: it changes only latency. At least four unit tests of `internal/protocol/writer` fail with it. |
| The engine's model test went from 8,000 to 4,000 steps, and its concurrent test from 300 to 150 flushes | **Less strict; restored.** Both pass. The package takes 29 s under `-race` on two cores. |
| The test network does not decode messages above 16 MiB | As strict for the faults, whose messages are far smaller. The receiver still validates them. The change followed a lost election under `-race`, which shows that a 40 MiB batch occupies the Raft loop. |
| `TestKnownFailure10` times out two CASes instead of all | The old test was wrong. I ran it: no write ever gets a result, and the commit correctly ends as unknown. |
| `TestKnownFailure21` no longer pauses the reader | As strict. Its counterpart without a token still shows the anomaly. |
| The oracle requires a failed condition to see only dependencies that had committed before the call | Looser, and correct: a later commit cannot be a dependency. |
| The oracle does not treat an after-ID from the future as aborted | Looser, and consistent with the library, which promises only "not committed". The message says "aborted or expired" in this case too. |
| Liveness exempts a key whose agent may have loaded an in-doubt version | Looser, for a stated reason, and only while that version's status shard is cut off. |
| The check for absent chunks left `loadItem` | It moved to `missing-chunk`. |
| Scripted races run with a commit window of one hour | Stricter: they reach their race again. Random seeds still vary the window. |
| The frame fuzzer allows a 4 MiB buffer for streams of 32 KiB or more | Looser, by design: such a buffer comes from a pool and is not allocated. |
| `FuzzDecodeCommand` and the engine's model test | Moved and adapted to the new formats. |
| Table corruption must be reported; session order needs a final abort; the audit counts data races | Stricter. |
| The store's test cluster excludes `CrashClone` from `Link`, `Lock` and `ReuseForWrite` (b018436) | As strict, and the diagnosis is right. In Pebble 2.1.7 these three, and no other methods of `MemFS`, take the clone lock's read side twice. The goroutine dump has `Link` at the second acquisition and `CrashClone` waiting to write. The clone already excluded these operations, so no crash state is lost. |
| `TestConformanceOnThreeReplicas` has a tick of 2 s instead of 0.5 s (b018436) | As strict about the `kv` contract: no assertion changed, and a failed request still fails it. **Looser about stalls:** it tolerates 20 s without a heartbeat instead of 5 s, so the speed assumption is wider, not removed. The log shows the lost leadership but not its cause; a busy Raft loop is likely and was not profiled. This is the second change to the tests for this symptom, and it reflects a limit of the store: the default election timeout is 0.5 to 1 s, and an agent's record can hold 20 MiB of versions. The suite does not cover that combination. `docs/storage.md` lists the limit. |

## Code that was read

| Area | Question | Result |
|---|---|---|
| CAS evaluation, deltas, deferred applies | Can a result leave before its entry commits, or use a stale lookup? | No defect found |
| Write-back table, flush, scan | Can eviction or a flush hide a write? | No defect found |
| Truncation, snapshots, log replay | Can the log drop an entry that the engine has not made durable? | No defect found |
| Early elections, pacing, leases | Does a timer affect safety with leases off? | No defect found |
| Recovery | What if the operator's assumptions fail? | **Two defects**, below |
| Transport buffers, off-loop reply encoding, closure reads | Does anything retain or modify a shared buffer? | No defect found |
| JSON codec | Does the fast path accept anything that protojson refuses? | No defect found; 1.8 million fuzz inputs agreed. An earlier 25 s run failed at its time limit and saved no input; I did not keep its message. |
| `Execute` stream, admission | Can an executed call get a code that means "nothing was executed"? | No defect found |

## Findings

Both are in `bugs-storage-faults.md`, with their regression tests.

1. A node in `LostNodes` that returned with its old disk made the leader acknowledge writes that one disk held. I had
   expected only a diverged replica. It is now refused until it is empty.
2. A replica with a corrupt table block voted after a restart. Table files are now verified first. On four threads, 2.3 GiB
   in the page cache took 0.7 s, so the limit of 1.5 s covers about 5 GiB there, and on a cold disk what that reads in 1.5 s.

The random faults used six keys per shard, so lookups on disk were rare. `TestRandomFaultsWithCacheMisses` adds 64 keys, 24
clients, table sizes from 1 byte to 1 MiB, and reports of lost connections. Failing seeds out of 8, for each defect that I inserted:

| Inserted defect | `TestRandomFaults` | The new test |
|---|---|---|
| A lookup survives a flush | 0 | 6 |
| A scan ignores the keys of the flush in progress | 8 | 4 |
| A record is evicted during its flush | 4 | 6 |
| A Get in a batch ignores proposals in progress | 0 | 0 |

The last one breaks only the order of a final Get, which a check of single keys cannot see.
`TestProposalInFlightAffectsLaterWritesButNoResult` and the conformance suite detect it.

## Runs

None had a failure.

| Test | Seeds | Faults per seed |
|---|---|---|
| `TestRandomFaults` | 150 | 40 |
| `TestRandomFaultsWithCacheMisses` | 120 | 40 |
| Both, under `-race` | 16 each | 30 |
| Both, with `deferredApplyRate` set to 1 by an overlay; they do not reach the default | 40 each | 40 |
| Both, with `-lease-reads` | 100 each | 40 |

A 70 s run of `jubilee bench --workload boards --via grpc --faults all` on three real nodes checked 82,825 transactions
and found no violation. The review covers the commits through 85eac32. Commit b018436 was reviewed separately, from its
source and the failing run's log, without running the tests.

# Second review: the changes since a4de8f6

This is also a model's review, made independently of the writing. It read the non-test Go and TypeScript that changed up to
13cacd3, and the later changes to placement and leader balancing. It did not read the simulator's mutation tables,
`internal/verify/audit` or the changes in `benchmarks/`. Reading found no defect in the Raft membership rules or the snapshot rules; that
is weaker evidence than their fault tests.

## Changed tests

| Change | Verdict |
|---|---|
| `kvtest` reads the final state 8 keys at a time | The same keys are read, and each key's history is checked alone. **Each batch had its own timeout; restored** to one per shard. |
| `TestPeersAgreeWithOneProcess` compares only the shared-version finding | **Weaker than necessary; tightened.** The exception applies to 9 of 600 seeds. It now compares the number of those findings and all counts that the replay order cannot affect, and bounds the number of such seeds. The other seeds also compare the violated promises. |
| The planner's random histories went from 150 to 100 seeds | **Less strict; restored.** |
| The store's tests wait with `waitUntilSettled` and `hasRecovered` | Stricter: every assigned node must vote, and also have the latest configuration. |
| The store's test cluster uses `faultfs.Disk` | As strict: a crash still keeps only synced data. |
| The comparison test names two systems, and refuses another workload on etcd | As strict: `boards` now runs on etcd and PostgreSQL, and `peers` tests that. |
| The credentials test counts 18 files instead of 16 | As strict: the two are `agent.crt` and `agent.key`, whose modes are checked too. |
| The membership tests send at most 16 calls at a time, and ignore those not sent | The assertion is as strict: such calls were not counted before either. The load during a stall is lighter. With two replicas paused for 35 s, `TestRollingRestartFailsNoTransaction` fails. Its timeout is 30 s, so it says nothing about shorter stalls. |
| Their load runs in rounds of 5 s instead of 8 s; the crash tests have three times the data | As strict, and stricter: rounds repeat until the scenario ends, and moves last longer. |
| Their partition begins on the controller's node | As strict: the same links are blocked in both directions. |
| The test of a dead target no longer waits for `IsDead` | As strict: `wait-balanced` cannot succeed before that. |
| Only the last simulated snapshot reader retries after the faults | Accepted. A shard has at most four pins, so progress of all readers is not promised. Every page is still checked. |
| The backup test across kills waits for votes, and skips a lost snapshot | Waiting is right. **Skipping is looser:** S6 permits the loss, but the test passes if a single backup outlasts a kill. `TestShardRangesShareOneSnapshotAcrossTakeovers` permits no loss. The test also needs one such backup within 12 s of load, which is a speed assumption. *Since replaced:* every backup must now outlast its kill, on each node at least once. One loss is repeated only if the 4 s of S6 had passed. |
| The pacer's test expects 0.6 ms instead of 1 ms for fast rounds | As strict: the pause changed on purpose, the tolerance of 1% covers a moving average, and two cases are new. |
| The audit's test sets `BulkPercent`; the gossip test adds 2,000 shards; the simulator requires pins to vanish | The same mix; stricter; stricter. |

All other edits follow a renamed function or a changed message, or only add cases. The first versions of the simulated readers, the
kill test and the peers test were never committed, so I judged the committed ones.

Two tests of `internal/server/node` had timed out on an overloaded machine. Their Prepare got one reply timeout of 200 ms, and a late reply
was discarded. With 0.1 ms both failed as reported. Prepare is now retransmitted, and the package passes with 0.1 ms.
`TestAbandonedBackupExpiresAndLeavesNothing` still assumes that ten commits fit in a lease of 8 s.

## Defects, each with a regression test

1. `node remove 1 2` on four nodes ended with exit code 2, after it had started to remove node 1. All IDs are now checked first.
2. An import could not skip a batch whose existing items exceeded 64 MiB, and `--resume` failed in the same way. The read is now halved.
3. The TypeScript client ignored a misspelled `startAfter`, so a loop got the first page forever. Without `fieldRange` it read the whole item.
4. It also quoted the password of a refused URL.
5. `node add` accepted control characters in a zone, which broke the table of `status`. I saw this on a running cluster.

Leader balancing also averaged the load over former peers. That affected only where leaders go, and has been corrected.

The remote store across moves and the monitoring handler of `jubileeagent` had no test. Both passed their new one.

Wrong guesses: that a stream which ends for a retired API token would make the TypeScript client report a started commit as not
committed (the coordinator sends every started call's result first), and that the largest item could not be restored. An item of
8 MiB with 100,000 names, each a field and a counter, was restored and imported. That test took 36 s under `-race`, so I did not keep it.

## Design

| Question | Result |
|---|---|
| Imports | Only the store and the protocol had `depguard` rules. Four more now cover the library's dependencies, the adapters, the servers and the checker. Each rule reported a planted import. |
| Logic that stood several times | A sleep, a retry loop and a blocking store call are now `internal/base/wait`. Five builds of the executable are `internal/verify/testbinary`. The checks of flags are in one file. |
| Dead code | `deadcode -test ./...` reported only the untested handler above. |
| Size | No function exceeds 65 lines. One test file has 523 lines; no other source file exceeds 500. |
| Files | Three files of one function were merged. `transport.SetNodes` no longer starts a goroutine on its first call. |

Left as they are:

- `internal/tools/backup` imports the checker, for `verify-backup --history-file`. It is one file, and the executable links both anyway.
- Three packages replace a file atomically in their own way: with a lock and resumption, as a staged set, and without a directory sync.
- Only tests call `credentials.NewFixedSecrets`.
- Some methods have a name of one word, such as `advance` and `validate`. Most implement an interface of the protocol's state machines.

# Third review: the audit, the comparisons, and the changes after 13cacd3

This is also a model's review, made independently of the writing. It read the non-test code of `internal/verify/audit` and `benchmarks/`, and the changes from 13cacd3 to 89ff122 in the
coordinator, import, export, restore, the transport, leader balancing, the writer and the commands. It did not read the simulator's changes or the examples.

| Finding | Result |
|---|---|
| The audit's checker missed a lost update in a history without final reads. | Fixed, with two new anomalies in `check_test.go`. See [the third audit](audit.md#the-cycles-of-the-stalled-runs). |
| A run with `--snapshots` or `--rotate` passed even if every such operation had failed. | It is now incomplete, with exit code 1. `TestRunWithoutASuccessfulSnapshotOrRotationIsIncomplete` |
| A run that stalled skipped its final reads, and so could hide a lost write. | It attempts them. |
| `--overlap` logged a death where it had only replaced a disk, and deleted a saved copy concurrently with the step that uses it. | Fixed. |
| `churn.sh` with fewer than 4 minutes cut off no shard. | It refuses them. |
| The benchmark, the audit and the peers had their own sleeps and retry loops. | They use `internal/base/wait`. |

The etcd quota test changed twice (89ff122, 3367bb3). The first change required the refusal only 512 KiB above the limit, which was slightly looser. The present version is as strict as the
original in what it asserts: it writes only while etcd is at or below the limit, and requires the refusal, its message, no alarm, and a resumption. Its deadline is 2 minutes instead of 1 and now includes the filling.
No version checks that writes succeed just below the limit.

Reading found no defect in the coordinator's write coalescing, worker pool and client throttle, the parallel parser and the resumption of an import, the closing of a cluster
during a restore, the loop that moves leaders, or the session file of the commands.

Left as they are:

- The audit recognizes a removed node by the text "has no node with id", because the admin protocol has no error codes.
- Its check of an export covers the sets and accounts, but not the boards or unexpected keys.
- PostgreSQL evaluates a condition in `benchmarks/peers` without a lock, which is weaker and cheaper than Jubilee's conditions.
- `width.sh` discards the benchmark's errors unless `LOG` is set.

# Fourth review: the packages around the protocol, read whole

This is also a model's review, made independently of the writing, at 561a021 and the commits that followed it within the hour. It read this non-test code in full: `internal/cluster/admin`, `backup`, `externalstore`, `lease`,
`monitoring`, `peergroup`, `placement` and `remotestore`; `kv/adapter` and `kv/etcd`; the TypeScript client; and the example application. Of `cmd/jubilee`, `kv/postgres`, `internal/verify/audit`, `bench`,
`credentials` and `history` it read most of what is new since a4de8f6. It did not read the store, the transport, the agent, the writer, the coordinator or the simulator, which were being changed. Tests were only searched.

| Finding | Result |
|---|---|
| A node with 32 admin requests in progress turned a membership change away with a reply that the client took for a final refusal: exit code 2, and no repetition. | Fixed. `TestRequestBeyondTheConcurrencyLimitIsRetryable` fails without the fix. |
| The audit's checker gave two false alarms in a history without final reads. | [Fixed](audit.md#the-uncommitted-predecessor) |
| `agent` had no `--shutdown-timeout`, so a store that hangs could delay its exit. `storage` accepted one of 0, and then always failed to stop. | Both commands use `runNode`. |
| `status`, `set-faults`, `rotate` and `profile` accepted a timeout or duration of 0. | They share `runAdministration` with the `node` commands, and refuse it. |
| The agent unit's metrics port, and two panels of the dashboard | [Fixed](monitoring.md#the-units-the-dashboard-and-a-collector) |
| Logic that stood several times: the start of a node, the opening of an admin client, the adapters' crash test, the cluster start of three benchmark scripts, the sync of a directory | Each stands once. |
| `agent.go` also held the flags of an outside store. | They are in `store.go`. |
| Eleven functions had a name of one word. | Renamed |

| Search | Result |
|---|---|
| `deadcode -test ./...` | Nothing |
| Other runs of six equal or similar lines, outside generated code | Imports, constants, tables and the cases of type switches. They stay. |
| Test functions with no assertion and no helper that takes `t` | None |
| Functions above 70 lines; files above 500 | None; one test file of 523 lines |
| Queues in the code that was read | Each has a bound. |

Wrong guesses: that `jubileetest` could drop another client's message because it keys losses by request ID (the IDs start at a random value), that `bench --report` could hide the run's error (a failed run has no result),
and that `status` would starve behind unresponsive nodes (each holds one of 64 slots for at most 5 s).

Left as they are:

- `lease` and `placement` each wrap one store operation in a few lines, with different errors.
- `admin.Member` is an optional interface that the one real node always implements.
- `adapter.New` does not check that `Servers` is not empty.
- Some methods of the agent, the coordinator, the transport and the store still have a name of one word.

# Fifth review: the changes after 561a021

This is also a model's review, made independently of the writing. [protocol-review.md](protocol-review.md#second-review-the-changes-after-561a021) has its findings on safety.

| Changed test or check | Verdict |
|---|---|
| The audit's checker (0448889) | As strict with final reads. Without them it infers a commit, and then checks the reads against it; such a run has failed already. |
| `kvtest` (4822b00) | Stricter for every store that reports no resend. For one that does, every CAS may now mismatch after a resend, not only the largest batch, but its effect is then read back. |
| The backup across a kill (ff7c68f) | Stricter: one backup per node, and a lost snapshot only once, after 4 s |
| Reserved ports (2034107); the adapters' shared crash test (742bdc7); usage errors (3797a14, 3bc2287) | The same assertions, or more |
| `sendRestoreRequest` (ff7c68f) | It now also returns on a failure. Its callers assert the effects. |
| The router's table, the latency sample, admission (868316b); credit rates (b5185e6, 36ba11d) | They follow changed rules, with exact expectations. The test of `ScaleTimeout` went with that function. |
| Four writer tests (cb9df88) | As exact; they expect no Resolve to the status shard. |
| The latency model (745b51b, 2132836, aaac54e, 2f7e9f5) | It now delivers a sender's messages in order. It only measures; the safety simulation still reorders them. |
| The contended field (9ec5bef); the poller's pause (d97bd5b); agent rounds (67f70c7) | More cases, with the same bounds |
| Stale frames of a recycled segment (e09ed7f) | As strict. It uses segments without padding, and still asserts that an intact stale frame follows. |
| The store's test network, conformance tick and `faultfs` (d236306) | Stricter: every message is inspected, and the tick is a quarter. The file's contents are the same. |
| The stalling node (354735b) | As strict: the same expectations on a simulated clock, and the stalls no longer depend on the node's role. |
| The client's placement table (c7353ce) | The same assertion |
| The audit's traffic (cbea753) | It gains wide transactions and a fault. The checker is unchanged. |
| The benchmark's failure count (e9642ae) | An abort is no failure only if the resubmission of that ID saw the false condition. The history is unchanged. |

For style it read all of those commits, and most of the agent, the transport and the coordinator, the writer's commits and reads, and the store's loop, recovery and leadership.

| Finding | Result |
|---|---|
| About 70 functions of these packages had a name of one word. | Renamed |
| The test for a transaction's reservations stood twice. | Once |
| Functions above 70 lines, files above 500, or repeated logic in these packages | None. Runs of six similar lines are generated code, declarations, type switches and two test preambles. |

Left as they are: `coordinator/admission.go` also authenticates callers and limits decompression, and `ValidityLeadPercent` differs from 100 only in the simulation.
