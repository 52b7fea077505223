# Bugs found by the fault tests of the bundled store

## A power loss during a start was reported as corruption

**Found by** `TestRandomFaults`, seed 1283 with `-faults 40`: a node reported a missing Pebble manifest
although no file had been damaged.

**Cause.** Each time Pebble opens, it creates and syncs a new manifest, and then creates a marker file that
names it. It does not sync the directory between the two. POSIX lets a crash keep the second name and lose
the first. The engine classed the failed open as corruption, so a replica discarded intact data, and a node
with a single replica refused to start. We saw it only on the simulated disk.

**Fix.** The engine's file system wrapper syncs the directory before and after it creates a marker. The second
sync is needed because Pebble removes the old marker before its own directory sync.

**Regression test.** `TestCrashAtEachOperationOfStartup` in `internal/storage`.

## A read error during a start crashed the process

**Found by** `TestRandomFaults`, seed 2209 with `-faults 40`, after about 300 other runs: `panic: integer
divide by zero` in Pebble's file cache, on a compaction goroutine.

**Cause.** `pebble.Open` registers its compaction scheduler and may start a compaction before it lists its
directory for the last time. If that listing fails, `Open` frees the caches without waiting for the compaction,
and never stops the scheduler's goroutine. The engine's file system wrapper hid write errors from Pebble, but
passed on this read error.

**Fix.** The wrapper records the error, which freezes the directory, and returns an empty listing. `Open`
then succeeds, and the engine closes the database in the normal way.

**Regression test.** `TestFailedOpenLeavesNoGoroutine` in `internal/storage/engine`. The panic needs a race, so
the test looks for the leaked scheduler goroutine, which is certain.

## A corrupt table file went unnoticed

**Found by** reading the code. A follower reads little of its engine, so a damaged table could stay hidden until
that replica was the only source for a rebuild.

**Fix.** Each node now reads all its keys after a start, and daily. The replica still votes until that scan
reaches the damage; checksums keep it from serving damaged data.

**Test.** `TestCorruptFileIsRebuilt/table_block`. It accepts detection by any read, so it does not isolate the scan.

**Second fix.** A review reproduced the remaining gap: with one damaged block 7 MiB into a table, the replica restarted
as a follower. A node now checks the block checksums of its table files before it joins Raft, four files at a time,
and starts no file after 1.5 s. The regression test is `TestCorruptTableIsFoundBeforeTheReplicaVotes`.

## A returning follower stalled its leaders' nodes

**Found by** `bench --scenario pause` and `kill`: about 5 s without service on most shards, after the node had returned.

**Cause and fix.** See `failover-under-load.md`.

**Regression test.** `TestHeartbeatResponsesOfALaggingFollowerCauseFewAppends` in `internal/storage`.

## A lost node that returned with its old disk let writes commit on one disk

**Found by** a review. The manual forbade the return, but nothing prevented it.

**Cause.** Node 3 held entries through index 25 and was declared lost. Nodes 1 and 2 continued from index 6. When node 3
returned, Raft answered each append below its commit index with "I have index 25", and the leader believed it. With node 2 cut
off, the leader then acknowledged three writes, at indexes 13 to 15, that only its own disk held. Node 3 never converged.

**Fix.** A replica that joins without the report of a lost node creates a marker file. While it exists, the replica reads
nothing from that node except reports, and sends it no report, so a restarted lost node stays out of Raft at both of its peers.
A report of an empty log removes the marker. This does not cover a lost node whose process never ended, nor the loss of
the marker with its disk. Covering those needs a new Raft ID for the replacement, and so membership changes.

**Regression test.** `TestLostNodeIsRefusedUntilItsDirectoryIsEmpty` in `internal/storage`.

## Two faults of the tests themselves

Both appeared in one `go test -race ./...` on 12 busy cores. Neither gave a wrong result, but the second reflects a limit of the store.

- `TestCorruptStateIsKeptUntilTheRebuildCompletes` hung. Pebble's in-memory file system takes its clone lock twice in `Link`,
  which deadlocks with a concurrent `CrashClone`. Flushing by ingestion made `Link` frequent. The test cluster now excludes the two,
  as `faultfs` already did.
- `TestConformanceOnThreeReplicas` lost its leader during the 40 MiB batch. That subtest failed after 18 s under the race
  detector, against an election timeout of 5 to 10 s. The suite requires a store without elections, so the test asserted a speed. Its tick is now 2 s instead of
  0.5 s, and its checks are unchanged. A batch that large does occupy the Raft loop; agents send at most 1 MiB plus one record.
  That record can itself hold 20 MiB of versions; see [review.md](review.md#changed-tests).

## The race detector on a contended host

One CI run with 32 threads per package, all packages at once, and 36% CPU steal failed 15 tests of the fault suite and one of `bench`.
In the fault suite, each failure was a lack of progress within the timeout, or lost leadership in the conformance test; none was a wrong
answer. The kernel used more CPU than the tests. No test was changed. `.ci/run` now runs the detector with 4 threads and 3 packages at a time. Those
packages then passed, but steal had fallen to zero for the second half of that run, so the two effects are not separated. The suite's 100 ms
election timeout is in real time, and can still starve on a slow enough machine; a simulated clock would remove that.

**A cause, found later.** With the detector and six tests at a time on six cores, at a load average above 100 on 32 cores, ten tests failed alike: the final read never
completed. It asked for all 200 cold keys in one batch. All miss the tiny cache, and under the detector Pebble records a stack trace for each table
iterator, so the batch took longer than the 500 ms request timeout on every attempt. The read now takes 8 keys at a time, and still covers every key.
The same run then had no failure, but I stopped it after 7 minutes with `TestCrashAtEachOperationOfStartup` unfinished. The election timeout was not the cause here, and is still in real time.

## The largest records under the default election timeout

`BenchmarkLargeRecords` creates 8 values on each of three shards at once, with three nodes in one process. One run each, on a machine with a load average above 100:

| Value | 6 cores | 2 cores |
|---|---|---|
| 1 MiB | no election | no election |
| 20 MiB | 1 election, 1 of 24 requests failed | no election |
| 32 MiB | 2 elections, 1 of 24 failed | no election |

So such records can cost an election on a contended machine, and the shard continues. The runs do not separate the Raft loop's own work from the contention.
`TestLargestValueIsRebuilt` checks that a snapshot carries a 32 MiB value.

## The largest value can starve its own snapshot

`TestLargestValueIsRebuilt` failed once under the race detector, while two test suites shared the machine. The term had reached 14 and the empty replica had
received nothing. A snapshot starts again with each leader, and we suspect that handling the 32 MiB chunk caused the elections. That chunk was resent after 4 ticks, like
a small one; the first delay now grows by one tick per MiB. Five of five runs then passed, but they still take 73 to 84 s under the detector (6 s without), and the
old code also passed most runs. So the cause was not established. [large-records.md](large-records.md) has it, and the fix.

## A membership test counted a false condition as a failure

`TestClientsFollowTheReplacementOfEveryNode` failed once with one "transaction ID is permanently aborted", although no call had an unknown outcome. By elimination, the
benchmark had caused it: it submits one commit in 500 twice, a false condition aborts the ID, and the slower submission hears only "aborted". The benchmark now
counts that transaction as a false condition if the other submission reports one. Every other abort is still a failure.

**Regression test.** `TestAbortCountsAsAFailureUnlessTheResubmissionFoundAFalseCondition` in `internal/verify/bench`.

## Two failed flushes hung the Raft loop

**Found by** `TestRandomFaultsWithLargeValues`, which did not end. The goroutine dump had the Raft loop in the eviction loop of a write-back table.

**Cause.** A flush that fails leaves its records unevictable. A second flush, before the node had closed its disk, replaced the count of their bytes by its own. The table
then held more than its limit with nothing to evict, and searched forever. The node neither reopened its disk nor closed.

**Fix.** No flush starts after a failure.

**Regression test.** `TestRecordsOfAFailedFlushStayUnevictable` in `internal/storage/engine`.

## A test of slow nodes depended on an idle machine

`TestLeadersLeaveANodeThatStalls` timed out twice at a load average of about 200. It needs the stalled node's delay to be twice that of its peers, and the probable cause is that
the peers stalled too. It now runs on a simulated clock, with the same stalls and checks, and no longer suspends the stalls after an election. It fails if the stalls are removed.

## Open: the fault suite under the race detector at a load average above 300

On 18 shared cores, two cases of `TestCorruptFileIsRebuilt` completed only 75 and 83 of their first 100 writes within a minute, before any fault, and the package exceeded
10 minutes. No answer was wrong. Three runs at load averages of 90 to 170 passed. The suite's timeouts are in real time, and are unchanged.
