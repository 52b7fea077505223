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
| `C7.resolve` is listed as redundant | Accepted: it changes only latency. At least four unit tests of `internal/writer` fail with it. |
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
