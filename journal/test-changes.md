# Review of the changes to released tests

It covers 1217076 to 4c80a26: every hunk that changes or removes a line of code in
`git diff --diff-filter=MD 1217076 4c80a26 -- '*_test.go' '*.test.ts' internal/verify .ci`. The reviewer, a model, wrote those of 6066e2b, fe22ff9, 2088174 and 4c80a26, so another model [reviewed](#second-review) these four.

| Change | Verdict |
|---|---|
| The store's oracle skipped its checks of configurations, entries and leaders for a replica with any unverified peer | **Too wide; narrowed.** Configurations and leaders are checked again. |
| Congestion tests (3 nodes, all calls done); the oracle's session order, ordering of all writes of a key, and collection with future IDs or a full list; the audit's rotation without a wait; PostgreSQL before 17; `TestRacePreImageWaitsForCeiling`; `TestParseURL`; invalid import lines; drafts in the example | Stricter |
| An expired ID stays unknown in its session; a caller's own ID with a wrong token is unknown; exports have `id_horizon`; the example's cookies and keys | Follow changed behaviour, and are as exact |
| Format versions; the log's `size-` marker, which holds no data; sync records outside a demotion | Follow changed formats |
| `restore-all` runs `accept-loss` and opens new clients; the store's oracle accepts `errMemoryRollback` from the resumed process only | Justified: nodes and clients now detect these faults. The audit must still report the loss. |
| A read's condition on existence is checked by existence alone | Justified: a field write that it omits cannot change the answer. Commits keep the full check. |
| Deleted: tests of lease reads, of the bootstrap by agreement, of the key load report, and of V7 with its 3 mutations; `C3.expired` | The mechanisms are gone. Permits and `TestRealTimeOrderWhileTwoClocksStopInTurn` replace two of them. |
| A quiet client's first read may take 2 rounds | The cost of removing V7. Its second read must take 1. |
| `V1.ceiling`, `V1.loaded` and `C2.sharedWholeOnly` are redundant | Justified: stronger rules cover them, and have the mutations `V1.owner` and `C2.otherNames`. |
| The random simulation turns off the new early copies of Q9 | As strict as before. The profile `early-copies` now runs them. |
| Timeout of a mutation's test from 20 s to 5 min | As strict: a slow run is less likely to count as a detection. |
| Rebuild tests and the abandoned backup in virtual time; TypeScript fault tests connect before the fault | Same assertions. A new test has the lost first request. |
| Other mutation patterns, signatures and helpers | Mechanical |

No line of `.ci` was changed or removed, and no seed was replaced.

## Second review

A model that wrote none of these changes read those four commits, the changes that their authors listed, and every changed or removed test line from 4c80a26 to b2cd5e7.

| Change | Verdict |
|---|---|
| `TestCutShardScenarioSeparatesAffectedTransactions` ran again, more slowly, if calls of the first or last phase failed | **A rerun; replaced.** The cut itself can fail calls in both phases, and those runs were discarded unchecked. It now runs once, with the released 1 s unless a busy thread gets under an eighth of a core beforehand. |
| `TestCopiesFromAnOutageWaitForTheThirdNode` became the two tests of `outagecopy_test.go` | Stricter on wrong answers: no shard may serve. **Narrower on availability:** with the released order of stops, the shards may now need `accept-loss`, even if node 3 lacks only an agent's own write. The store cannot tell that from a client's, so it was not restored. A third model judged the replacements as strict, since the former test resumed without a committed entry. |
| `TestCrashesDuringRebuild` and `TestMoveToATargetThatNeverReturnsIsUndone` start further moves | As strict: only a missed crash is repeated, each role still crashes, and no failure is discarded. |
| A third of the store's random seeds demote at production's timeout, not after an hour; failed syncs lose pages; full tables; 300 seeds of load balancing; a longer truncated log | As strict or stricter. The added disk fault changes which faults a seed draws. |
| The store's oracle exempts a follower with an unverified peer from the check of entries | Stricter than before 2088174. 1217076 had no such exemption. |
| Queue delays of 125 and 200 ms; the event loop with and without spare cores; more cases of queueing, of HTTP/1.0, of a closure's session, and of stale groups | Stricter |
| The audit runs `accept-loss` only for the documented state, and its clients outlast the last fault | Stricter |
| `restoreOldCopies` restarts the audit's clients | **Too wide; narrowed** to `restore-all`. The tolerated fault `old-copy` again has calls in flight at the rollback, and keeps its clients. |
| Sync records always exist; `TestVoterThatIsCatchingUpDoesNotTakeItsFloorFromAnOldCopy` and the copy of all disks run without them; `bootstrapShard` selects a node with a replica | As strict: each still reaches its case. |
| The expected failures of stale groups, of lossy updates, and of imports | The first two have harder cases, and their former ones must pass. The third records a real cost, `any-import-expires-undecided-ids`. |
| `ImportGracePeriod` 0 in one race; one more retention with wrong clocks | Follow changed behaviour, which has its own tests. |
| `TestStoppedAgentReleasesLoadBudget`; the check moved out of `TestWrongStoreIsRefused`; format texts and fixtures; `crashWithVersion4Records`, which now encodes the released layout itself; the patterns of `O4.timedOut`, `R1.refresh` and `R1.sharedWholeOnly` | As strict |
| The store's simulation closes a disk after a detected snapshot of memory, and no longer crashes it | Same checks, and as in production. |
| The tests of hold times are deleted, and the slow writer is an expected failure again | Follow the undoing of Q10: `slow-commit-starves` is open. `TestSingleShardWriteKeepsItsTurnAfterALongWaitForCapacity` still fails without its fix. |
| `predecessor.test.ts` has mock timers | As strict: the count is still exact. |

The second reviewer's own changes are in the last table of [bug-tests-depend-on-host-speed.md](bug-tests-depend-on-host-speed.md). A third model read them: the assertions are unchanged.
`LargestRequests` gained the small reads that every agent sends, and the cut-shard scenario has its former timing on an idle host.

`TestNodeReportsSkippedTableFilesUntilTheyAreVerified` failed 5 of 240 runs in its setup, which assumed that 100 writes always release a part of the log. It now writes until they have. Another model found it as strict.

`TestFlushIfFullWritesNothingOnceAnotherFlushHasMadeRoom` failed about 120 of 16,000 runs, when a background merge flushed its second write. It now waits until the merger is idle, with the same assertions,
and passed 16,000 runs. Another model found it as strict.

## Changes after 50b60f0

Each verdict is by a model that did not write the change. Changes that only add cases or remove an expected-failure mark are omitted.

| Change | Verdict |
|---|---|
| The oracle of `TestSimulationOfRollbacks` accepts a stop after a resumed snapshot | **Too wide; narrowed** to the resumed leader's scenario |
| The simulation's hang limit rose from 5 to 30 s | **Looser; restored** |
| `TestReadsDelayOnlyAShareOfTheWrites` was deleted with its mechanism | **Its replacements missed conditional writes,** and [a bug](bug-synchronized-reads-throttle-healthy-key.md). That fix added tests, whose author lowered two limits after their first run. |
| The expected failure for a polled key demanded contradictory results, and was replaced | Justified. [The remainder](bug-short-poll-starves-closure.md) has its own. |
| `TestDiskThatFillsAfterEachReopeningIsNeverReportedHealthy` hides the free space | Same assertions, in a narrower case |
| `TestHungStateFileDoesNotBlockWrites` is inverted | Follows the changed rule. It missed [a slow file](bug-slow-state-file-keeps-dead-shard.md). |
| Token format 2 in `TestFixturesOfEveryReleaseOpen`, `FaultProxy` and the browser test | As strict. No fixture checks a token's position. |
| `crashDuringMoves` no longer pauses the move | As strict: 12 of 12 kills came during the snapshot. |
| `TestSnapshotThatDoesNotFitWaitsWithoutTraffic` counts a repeated first chunk once (12 of 40 runs failed, then 0 of 40) | As strict for all later chunks |
| `TestRestartOfAllNodesKeepsWritesOnOneCurrentDisk` waits for a term before its copy (2 of 87, then 0 of 356); `scanRecords` reads all pages | As strict |
| The simulation enables Q9 and G12 in half of the seeds; [expired probes](bug-contended-progress-expired-ids.md) get later IDs under the same timeout | As strict or stricter |
| `TestUsageErrorsNameTheArgument` expects the flag's name instead of its value | Follows the changed rule |
| `TestUndoNeedsNoErasureOfTheSurvivor` waits until each original has a log (4 of 16 runs hung, then 0 of 48) | Follows [the changed rule](bug-undo-with-empty-node-loses-earlier-writes.md), and also asserts the undone shards |

`TestSnapshotOvertakesTheWritesOnALinkWithLatency` failed 6 of about 400 runs with the race detector. Its link had one timer per frame, and so reordered the chunks at random.
The link now keeps their order, with the same delay, losses and limit. Another model found it as strict for latency and loss. A receiver discards a chunk that arrives early, so reordering does slow a rebuild.

## Changes from b2cd5e7 to 8030814

A model that wrote none of them read every changed or removed test line in this range. No line of `.ci` changed. These changes had no verdict above:

| Change | Verdict |
|---|---|
| `TestConflictsNeedNoTimeout` runs 500 rounds instead of 100 | Stricter: the limit applies to the maximum latency. |
| `O7.ceiling` names a new test as its detector | As strict: the mutation is equivalent, and the former test remains. |
| `TestStepsOutOfOrderChangeNothing` repeats each step, and calls `MarkReported` | Follows the changed rule: it requires the same refusals after a reported step, and the same result from an unreported one. |
| `outcome.test.ts` expects an unknown outcome after a clock step of one hour | Stricter: no sent ID may be replaced, and two later commits must succeed in all four cases. |
| `TestRestoreOfACopyFromTheSameIncarnationIsDetected` is skipped if `birth-time` is empty | Justified on a file system without birth times. A regression that always leaves the file empty would also skip it. |
| A merged TypeScript token starts with the newest one, and is a single token after a read | Follows token format 2 |
| The oracle checks a page with `IgnoresVersion` by its names | Follows the changed rule. It applies only to ranges in closures that write. |
| `TestDistantReadOfTwoHotKeysEnds` became `TestConcurrentDistantReadsEndInFourRounds`; the mutations of V5 and G9 | Follow the replaced mechanisms. The new test bounds the rounds and the writers' latency. |
| `TestNodeFromAMemorySnapshotDoesNotLoseAWrite` no longer checks for service before the resumption | Needed to keep the pause below `minLongPause`. Its later assertions are unchanged. |
| Scripted scenarios turn off G12; `TestPageIsReadableBesideBlockedField` has a short commit window | As strict: each keeps its race. The profile `forwarding` runs G12. |
| `TestOneSyncRecordRevealsACommitThatAllDisksLack` has no later write; slow uploads must commit; the canceled wait for a standby also checks a read | Stricter |
| `copyStore` copies all keys; stalled uploads share a helper; tests of many seeds are not parallel; signatures | Same assertions |

## Changes from 8030814 to b9c18092

A model that wrote none of them read every changed or removed test line in this range. No line of `.ci` changed. One change lost coverage (81a05c0e).

| Change | Verdict |
|---|---|
| The oracle treats `ignores_version` as a page only in a RANGE selection (dcccbfe2) | The old oracle was wrong. Seed 2083 of `real-time` fails on 22598a5, and passes there with that one line changed. The read names no field, ignores the version and returned "exists", which the omitted field write cannot change. The lookup is now checked as it was before it had the flag. |
| The oracle requires the exact version in a reply without that flag | Stricter. The check is off for the rest of an agent's life after its first retransmitted query, and it does not cover the result that the client returns. Mutation `R1.otherNames` is detected. |
| `TestRaceUndecidedDeletionMakesExistenceDependOnOtherFields` reads with and without `ignores_version` | As strict. The first read takes the former code path, and `R1.wholeUndecided` is detected. |
| `TestFieldReadOfContendedKeySendsNoStatusQuery` is gone, and its replacement requires the version | Follows the changed rule. It was the only test that a read of a hot key does not wait for other fields' status shards, and such reads now do wait for a slow one. |
| `TestPurgeRemovesDeletedNameFromScanCursor` became `TestPurgeRemovesDeletedNameFromShardRecord` | Stricter: it must pass, and checks both cursors and the unresolved list, in the stored record too. |
| `TestUnreachableCandidateDelaysOnlyOneBatch` waits for idle goroutines after each step | As strict. The wait takes no simulated time, and all five latencies are still exact. It is needed because a receiver now syncs before it replies. |
| `TestCountsThatArriveJustBeforeAnAcquisitionAreVerified` reconnects after 0.7 s instead of 0.8 s (721570c1) | As strict for its rule: `lease.verifyAtAcquisition` is still detected. Counts that would arrive only after the takeover cannot be required. |
| `TestCandidateWithSlowRenewalsWaitsLongerOnlyForARunningHolder` waits for the slow renewal, and then 1 s instead of 0.6 s (721570c1) | About 0.3 s looser in total. The wait that it excludes is 6 s longer, so it still separates the two. The old bound depended on the phase of the polls. |
| `TestLateKnownCommitStopsTwoOldVoters` gives node C its own table, and two other tests stop node C (81a05c0e) | Justified. A table that all nodes share is an artifact of the tests, and would reveal the loss before the step under test. |
| `TestLogIsComparedWithACommitOfAnEarlierConfiguration` changes the commit's checksum instead of its term (81a05c0e) | **Lost coverage.** With `lacksEntry` removed from `isMissing` in `knowncommit.go`, all tests of `storage` and `node` whose names match `Commit`, `OldVoters` or `Rollback` pass. `TestLogIsComparedWithTheTermOfAnEarlierCommit` restores it: with that removal it failed 20 of 20 runs. |
| TypeScript tokens are split and joined by "." instead of "," | Follows the changed format, with the same elements and order. Input with commas is still tested, and the export must now be valid in a cookie. The Go test also checks the characters. |
| `TestRotationDiscardsDeferredPosition`, `TestSuccessorThatMissedTheCountsDoesNotServeALoss`, `TestOnlyTargetGetsAnotherSnapshotAfterARefusal`, `TestSuddenSlowdownOfTheStoreRestartsNoAgent` | Stricter: each was an expected failure, and must now pass. |
| `TestBurstOfManyAgentNodesStaysBelowTheQuota` passes the node count to the adapter | Follows the changed rule, and must now pass with 9 and 400 nodes. |
| Three tests of copies are skipped by `statx`, not by the product's own file | Stricter: a regression can no longer skip them. |
| `TestOnlyAnIntactFileIsLoaded` re-encodes only the new fixture | Follows the new format. The old fixture must still load, and both are checked for damage. |
| Helpers of the storage simulation, `stopLaterHistory`, further cases in the TypeScript operations and in `TestSavedCountsOfAnAcceptedLossRaiseNoAlarm` | Same assertions, or more |

## Changes from b9c18092 to 473b3d58

A model that wrote none of them read every changed or removed test line in this range. No line of `.ci` changed. Two changes lost coverage, and one of them is restored.

| Change | Verdict |
|---|---|
| `TestUndoDoesNotCountEmptyNodeAsOriginal` passes no table | **Lost coverage.** A stopped node now causes a refusal by itself, so the last check passed although `checkOriginals` counted empty logs. It now requires `ErrTooFewOriginals`, and fails with that mutation. |
| `TestImportSplitsABatchWhoseExistingItemsExceedTheLoadBudget` shows the overload with a commit instead of a read | The old precondition was a bug, since such a read is now answered. The test still fails if the import does not split its commit. **Lost coverage:** it passes if `readItems` does not split an overloaded read, because the client now splits it first. `TestLoaderSplitsAnOverloadedRead` restores that check. |
| `TestOnlyStorageNodesCanReplaceThePlacementTable` became `TestClientsCannotReplaceThePlacementTable` | Same assertions. It now also covers the agent's and the admin's certificate. Accepting the admin's table adds little to a role that can change the membership and force configurations: the table must be newer, with the same fingerprint and shard count. Nothing shows whether [it is the latest](bug-undo-accepts-outdated-file.md). |
| `TestUndoOmitsShardsWithOneRunningNode` and `TestUndoCountsAnEarlierCopyOnlyIfItIsTrusted` first make a mistake | As strict: the same results and causes of refusal. The old setup, an undo without a mistake beside a stopped node, is what an outdated table looks like, and must now be refused. The second test now tolerates a missing sync record, which the mistaken run shares and can delete; either way the node starts without one. |
| `TestUndoNeedsNoErasureOfTheSurvivor` waits for the table, and passes it | Follows the changed rule, with the same assertions. An undo before the table has the mistaken history is now refused while a node is stopped. |
| `TestResumedCallYieldsOnlyWhileItsNodeIsBusy` records a new call | Follows the changed rule, with the same exact durations. Yielding to a full window without new calls was the bug. `TestResumedCallYieldsToNewCallsAndConfirmedQueues` covers a client without them. |
| `TestSmallReadOfItemsBeyondLoadBudgetIsAnswered` moved from the agent to the simulation | Stricter: it must pass, and checks the values on one and two shards. The fix is in the writer. `TestWideRequestBeyondLoadBudgetIsRefused` still checks the agent's budget for the old request. |
| The writer harness's `replyRead` returns a state for each key | The same reply for a read of one key. No assertion changed. |
| `TestHolderWithoutRepliesFromTheStoreWaitsLongerOnlyIfItHasNoSuccessor` lost the case of a reachable holder with a successor | That case required the bug: two agents until 2.8 s. `TestHolderWithoutAStoreStopsItsAgentWhenItHearsOfItsSuccessor` has the same fault, and requires the old holder at 0.8 s and only its successor at 1.8 s. |
| `TestCommitOfFormerReplicasDoesNotStopTheCurrentOnes` raises the stale commit's term | Stricter: that commit now always contradicts the current ones. |
| The simulation reports a hang after 0.5 s only if the live heap has grown by 512 MiB during the event (f21363e9) | Looser for an event of 0.5 to 5 s beside a large heap, and the old rule was wrong there: it depended on the memory of other tests. The limit of 5 s is unchanged, so each endless event is still reported. The heap is that of the process, so other tests that grow it during a stall can still cause a false report. |
| `TestSmallReadOfItemsBeyondLoadBudgetIsAnswered` reads through `readOwners` | Same assertions |
| Sync times in the client's model, which are 0 by default; `requireStopAfterConflictingCommit`; the time of a slow renewal per server; signatures | Same assertions |

## The changes in e5711e6f and 9e9842f8

`TestOutageRequiresThatAllVotersLackAKnownCommit` expects `accept-loss 1 2 3` instead of `accept-loss 2`. A model that did not write it found the old test wrong: a majority had the lost commit, and the runbook
calls the command for one node lossless. The new assertion is as exact.

`TestUndoCountsAnEarlierCopyOnlyIfItIsTrusted` lists all shards, because the undo of one is now refused. The same model checked it: the assertions are kept, and its first case is `TestUndoCountsANewCopy`.
A restart of the copy between two undos is no longer covered.

## The change in 3855a5d6

`TestWholeBacklogResumesOnIdleNodesWithSlowSyncs` is looser at 200 ms: 95% of the commits must succeed, and the assertion of all is an expected failure of [backlog-tail-times-out](bug-backlog-tail-times-out.md).
A model that did not write it accepted that as the record of an open bug, not as a fix. The case of 120 ms is unchanged.

## The audit's final count of status records

After an `accept-loss`, the audit accepts the records that [rule G13 retains](bug-undo-loses-writes-before-mistake.md), and no others. Runs without that command still require none.
A model that reviewed the change noted that this count shares its predicate with the collector, so the audit cannot detect a rule that retains too much.
`TestNewHistoryRetainsOnlyStatusRecordsThatGivenUpDisksMayNeed` checks the exact records for one agent, also after later commits and a takeover.
The audit could do so on real processes: commit again, restart all nodes, and require an unchanged total. That is not implemented.

## Changes from 711260c5 to ff03948d

Models that wrote none of them read these.

| Commit | Change | Result |
|---|---|---|
| 711260c5, 0328e28e, e5711e6f | Four roles instead of two in `follower_test.go`, a wait for a goroutine in `candidate_test.go`, a field in `syncrecord_test.go` | As strict, or stricter |
| bd7a4a12 | The blocked-field test requires an unknown version, and the oracle also checks clients' results | Stricter, but the oracle accepts any unknown version. Only scenario tests detect a needless one. |
| 91b1dffe | The sum of memory limits became a passing test | Weaker: it passed while real nodes exceeded the limit, so [the bug](bug-large-requests-exceed-memory.md) is open again. |
| f3533e74 | Import fixtures are an hour old, and one expected failure became an assertion | As strict |
| f1517819 | The expected failure moved from 9 positions to 16 | Stricter |
| d56c5517 | More refused deltas | Stricter |
| 21c424cb | The undo tests pass each node's table | As strict. They wait for the tables to converge, so they miss a change just before all nodes stop. |
| 97bb40d1 | More rolling restarts, and two lease mutations follow their code | As strict. No mutation targets `recordFinalMark`. |
| 6e0c2e15 | Races removed from a lease test, the HTTP/2 test and a bench test | Same assertions. The first no longer covers a first read after another node's mark. |
| 72f119ff | A unit test replaces a new cluster test of an omitted shard | Weaker: it skips `UndoHistories` and the retry with `--trust-copies`. |
| 96373706 | The retired-element test is an expected failure again, after a revert | Declared. A truncation case and a format pattern of the reverted fix are gone. |
| af2afe3f, 753f2bf8, 334907a0, 4fa49150, ff03948d | Extracted functions, and more required refusals | As strict, or stricter |
