# Released tests that changed after 0.4.0

Most entries name the tests that their change replaced. This one has the others.

| Test | Change |
|---|---|
| `TestReadmeListsExactlyTheOpenBugsWithTheirTests` | Now `TestKnownIssuesPageListsExactlyTheOpenBugsWithTheirTests`, since the table moved. It also fails if its pattern matches no row. |
| `TestLeaderWithoutAStableLinkRefusesNoSuccessor` | Its [rule](link-quality.md) was replaced. The last phase of `TestLeadersLeaveANodeWithLossyLinksOnlyIfOthersAreBetter` requires the same of whole nodes. |
| `TestRefusalOfAShortTimeoutDoesNotRefuseLongerOnes` (new in 0.5.0) | Its 500 pairs of calls arrive in 1 s instead of 5. In 4% of the runs, a long call lost every random draw for 2.5 s, and its own wait started the shedding, as designed. It now passes 4,000 of 4,000 runs, and fails 20 of 20 if a short call's timeout starts shedding for all. |
| `TestGuideQuotesThisCode` | Now `TestGuidesQuoteThisCode`, which also checks the recipes. |
| `TestFollowerThatIsFarBehindReceivesTheChangedKeysOrElseTheLog` | Its merged shard now has 8 MiB more, because [a small one is sent whole](restart-time.md#with-the-paced-catch-up). A third case checks that. |
| The model of `loadpolicy_test.go` | Its rates have five times the noise, and pass through the production estimate. The assertions are unchanged. |

## Independent review

A model that wrote none of these changes compared each released test with its replacement.

| Change | Verdict |
|---|---|
| [Halts](bug-restart-accepts-loss.md) | As strict or stricter on safety, with the same timeouts. Where a restart served, the tests now require a halt and then service after the acceptance. Two no longer require service on a complete copy without the command, which is that design's stated cost. |
| [State files](bug-agent-serves-without-state-file.md) | Stricter. The corrupt and the foreign file moved to a test that requires their refusal. |
| [`--discard-writes`](bug-bootstrap-discards-saved-data.md) | As strict. Tests of other refusals pass the flag, so the new refusal cannot hide theirs. The audit passes it after a demotion too, so it checks the writes but not the need for the flag. |
| [Import](bug-retry-after-import-without-horizon.md) | Stricter: two expected failures must pass, the ID is 9 instead of 5 minutes ahead, and one's own file may take 1 s instead of 1 minute. The two removed tests covered only deleted code. |
| Outside stores | No assertion changed. The fake etcd member now serves metrics. |
| [Undo](remove-undo.md) | The removed tests were judged by their names and by the removed code, which only the command used. The test of `accept-loss` in their file was kept. The audit and the test of table replacement are stricter. |
| [Board](bug-board-refused-removal-forgotten.md) | As strict: a 409 became the requirement that the card exists and the member is gone. One case had been lost, since an injected unknown outcome now applies to the record instead of the removal. `TestPostCommitsAfterARemovalThatCommittedWithAnUnknownOutcome` restores it. |

## With the recovery decision

Four tests moved to `storage/recovery` and `storage/rollback` under their names. One expected message now says "1, 3 or 5" replicas.
The test of a stalled birth-time file no longer skips on a file system without birth times.

## Second independent review

The model of [the history check](audit-of-0.5.md) reviewed these. Each released test that no longer existed at d07cd5a4 is named in the journal.

| Change | Verdict |
|---|---|
| [Tiers](test-tiers.md) | As strict in CI, which runs the integration tier with and without the race detector. A plain `go test ./...` checks less. |
| Five tests of the store in virtual time | As strict, with unchanged bodies. The two with a bound on time still fail without the rate limiter, and without the limit on probes. |
| `TestBurstIsNotRefused` | Stricter on a slow store and late calls. It no longer has a backlog of CPU work, as its entry says. |
| `TestExhaustedBudgetRefusesNewWorkOnly`, and the skip of standby tests | As strict. CI turns that skip into a failure on release 18. |
| [Space](space-allocation.md) | As strict. The four tests of the planner keep their assertions, and the store's test checks the sizes that replace the list. |
| [Recovery](recovery-decision.md), zones and blocking snapshots | Renames and moves only |
| The [upgrade test](rolling-upgrades.md), which is not released, runs alone (e53fa73d, 3f5a45d2). | Its rate, timeouts and assertions are unchanged, but its conditions became easier three times after failures. No run without an upgrade shows that the refusals came from the host's load alone. etcd's data stayed in memory, although that guess was wrong. So "no call fails" is tested only on a host with spare cores. |
| [A replay confirms a simulated hang](bug-starved-worker-counts-as-hang.md) | As strict: a run still ends only when its worker does. A hang that does not repeat now blocks the run, and is not reported. |
| The oracle's counter bounds ignore other counters (35ee1b08). | As strict. An overflow of the bounded counter still falsifies the bound, and `replayKey` checks the others. |

## With partial items

`TestWideRequestBeyondLoadBudgetIsRefused` no longer expects a refusal for fields in chunks, unless they are read whole: `TestWideRequestOmitsUnusedChunks` expects success within the same budget.
The helper of both counts resident bytes instead of loaded keys. `TestSplitReadEndsBesideWritesOfSmallItems` keeps its lists in their data records, so that its read is still split.
`TestQuickSeeds` leaves the two paths of L4 to `TestQuickSeedsWithPartialItems`.

## With five replicas

`TestInvalidTablesAreRefused` expects "3 or 5 distinct nodes". The planner's model checks that each shard is divided evenly among the zones, which for three replicas is its former check.
The audit's faults of one node or disk apply to a minority, which for three replicas is still one.

## Parallel restore

`TestBackupWithoutIDListExpiresEveryIDThatItMayHold` called the restore's steps one by one, which no longer exist in that form. It now restores a recent backup of format 1 whole, and requires that an ID 10 minutes after its time is expired.

## With [shorter queues in an overload](overload-latency.md)

| Test | Change |
|---|---|
| `TestBaseRisesOnlyWhileRequestsAreFew`, `TestQueueingIsTheExcessOfTheSlowestKindOfStoreRequest`, `TestOnlyALargeWindowFollowsItsOwnReplies` | Each adds an intermediate latency, since a step is no longer a queue. Their assertions stay. |
| `TestSheddingRefusesACallBehindOneThatHasWaitedTooLong` | It expects the refusal of the oldest waiting call too. |
| `TestParkedOperationsResumeThroughAdmission` | The commit sends no status query. |
| `knownbug.AllowFailure` | Removed with its cases. Its two users now require success. |

## With batches for lazy followers

Only the leader now decides which follower is lazy. So `TestLeaderAndFollowersAgreeOnAtMostOneLazyFollower` became `TestLeaderHasAtMostOneLazyFollower`, with the same expectations of the leader.
`TestFrameToTheLazyFollowerWaitsOnlyForABoundedTime` became `TestAppendsToTheLazyFollowerWaitOnlyForABoundedTime`. Its case of a vote is gone, because no frame waits any more.

## A restarted agent node in the upgrade test

`TestRollingUpgrade` required the finalized state from an agent node as soon as it answered after a restart. It once found version 4, on a loaded host. An agent node saves no state, and U3 only requires it to adopt one before it serves a shard.
The test now waits until that node serves a shard, and then makes the same assertion. Storage nodes are still checked at once.

## With the [memory pool](memory-pool.md)

`TestBudgetFollowsTheMemoryLimit` and `TestWriteQueuesFitInTheBudgetOfA512MiBNode` moved to `base/memory`. The second added three constants and was expected to fail. It now fills every class of a pool, which omits the log tails.
`TestSlowUploadsOfManyConnectionsLeaveCapacityForOthers` was expected to fail. It now waits until the slow uploads have been reset, and then requires success.

## With [omitted values](bug-whole-items-exceed-load-budget.md)

| Test | Change |
|---|---|
| `TestSplitReadValidatesStableKeysAfterItsSynchronizedRound`; the mutations `V5.volatileKeys`, `V5.stableKeys` and `V5.stableReads` | Removed with their mechanism. A synchronized round has all keys again. `TestSplitReadEndsBesideWritesOfSmallItems` stays. |
| `TestWideRequestBeyondLoadBudgetIsRefused` | Only a first read of whole items is refused. Its other two requests must now succeed, in `TestWideRequestOmitsUnusedContent`. |
| `TestRestartedClosureEndsAlthoughItsPrefetchExceedsLoadBudget` | Single pages now fit, and cause no restart. A prefetch of whole items causes the one restart. |
| `TestImportSplitsABatchWhoseExistingItemsExceedTheLoadBudget` | That batch now fits, so it became `TestImportOverwritesItemsThatExceedTheLoadBudget`. `TestLoaderSplitsAnOverloadedCommit` tests the split. |
| `TestRefusedReadContinuesInParts` | The part after a small reply is twice as long. |

## With [installed rounds](bug-slow-rebuild-never-ends.md)

| Test | Change |
|---|---|
| `TestRebuildEndsOnALinkThatIsSlowerThanTheWrites` | It is expected to pass, and writes for 15 s instead of 10. It fails without the fix. |
| `TestSnapshotRoundsCarryTheChangesAcrossMerges`, `TestSnapshotRoundReadsABoundedNumberOfFlushes`, and the engine's crash test | They install each round, since a writer has only one. |
| The oracle of the store's simulation | It also recognizes a given-up disk by its history ID. Seed 266 starts two histories within 0.5 s, closer than the distance of generations by which it told them apart. |

## With [many clients at full load](many-clients-at-full-load.md)

| Test | Change |
|---|---|
| `TestClientUsesRelaysOnlyWhileItSendsManyRequestsOrNodesAreBusy` | Its steps are 10 s apart, the least time on relays. A very small client of busy nodes must now use relays. |

## With [errors that omit referenced names](review-of-backups-and-references.md#review)

`TestInvalidReferencesAreRefused` no longer expects the field's name in the error.

## With [relays under stress](relays-under-stress.md)

| Test | Change |
|---|---|
| `TestRequestsGoDirectlyWhileTheRelayLosesThem`, `TestRelayReturnsARequestForANodeThatItDoesNotKnow` | Those requests no longer go directly. They became `TestRequestsTakeTheStandbyWhileTheRelayLosesThem` and `TestNodeIsUnreachableWhileTheRelayRefusesIt`. |
| `TestStandbyReplacesASilentRelayWithoutADial` | The tolerance is two request intervals instead of one, since the ping also waits for a request. |
| `TestLargeClusterSearchesOnlyForANodeThatIsStillNeededAfterAFailover` | The usual path is a relay. Late first uses of the node's shards must start no search either. |
| `TestSlowHandshakesMakeNoDestinationSilent` | A destination no longer has that state. `TestSlowHandshakesCauseNoFurtherDials` keeps its limit on the dials. |
| `TestSilentRelayAndStandbyAreBothReplaced` | A deadline of 1 s replaces that state too. |
| `TestReportsOfLostRelaysAreLimited` | It became the test of the shared token bucket. |

## With [slow hot keys](latency-makes-work.md)

`TestFrequentAbortsPauseTheRequiredOrder` gives its attempts distinct status shards, since each status shard now has its own pause too. The rates are the same.

Three mutations survived after these changes:

| Mutation | Reason | Change |
|---|---|---|
| `C6.ownVersion` | The race needs an evicted status record, and a pending one now stays four times as long. | `TestRaceDeposedAgentDoesNotCommitRecreatedRecord` waits 300 ms instead of 100. |
| `R1.reducedIndex` | G9 no longer reduces the versions of a busy key while their status shard answers. | `TestVersionIndexEqualsScan` runs a second time with a higher threshold. |
| `Q6.stalePrepare` | `TestConditionalCommitsKeepHalfOfCapacityInOverload` now meets its bounds without that rule. | Its full record must now reach 900 commits/s instead of 450. It has 1,196 with the rule, and 684 without. A new test also checks the rule directly. |

## With [the throttle of a node](node-throttle.md)

| Test | Change |
|---|---|
| `TestAdmittedShareFollowsTheLatestReport`, `TestOnlyALongQueueStartsShedding`, `TestCallWithALongTimeoutStartsSheddingOnlyAtALongerQueue` | The client no longer computes a share. The tests of package `throttle` and `TestSheddingNodeRefusesAllButLatencyBoundCallers` replace them. |
| `TestRefusalOfAShortTimeoutDoesNotRefuseLongerOnes`, `TestResumedCallYieldsToNewCallsAndConfirmedQueues` | The share comes from a report. The calls of the first run concurrently, since they now wait. |
