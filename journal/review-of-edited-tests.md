# Review of the edited tests of 0.5.0

A model that wrote none of the edits read each hunk that changes an existing test in
`git diff --diff-filter=MD 398f0573 c55f84be -- '*_test.go' '*.test.ts'`. The table omits changed signatures, renamed helpers, release numbers and added assertions.
A verdict rests on reading, unless its evidence names a run. "By design" means that the product's rule has changed, so that the former assertion cannot hold.

| Test | Change | Verdict | Evidence |
|---|---|---|---|
| `TestLevelFollowsTheQueueingAfterATrigger` | Replaced by tests on a modelled queue | **Weaker, restored** | `TestLevelStopsAtItsMaximumAndDecaysUntilTheControllerIsInactive` failed without either cap at `maxLevel`, without `holdDuration`, and with a controller that stays active. |
| `TestOnlyASustainedBacklogStartsShedding` | Deleted | **Weaker, partly restored** | It is back with its stall in each second, and failed with a lower `MaxDelay` or a slower fall of the delay. Its saturation lasts 1.5 s. The former 3.5 s start refusals, which is [open](bug-loosened-tests.md#what-remains). A minute of moderate queueing sheds by design. |
| `TestRequestIsInTheWindowOnlyWhileTheNodeWorksOnIt` | It took its number of timeouts from the product's constant. | **Weaker, restored** | The package passed with `maxWindowTimeouts` at 20. The test now fails at 1, 3 and 20. |
| `TestLeadersLeaveANodeWithLossyLinksOnlyIfOthersAreBetter` | The stalls of 0.4.0 replaced those of 0.5.0. | Stricter on detection. **Weaker on stable terms, restored** | Stalls during 34% of the time are a third case, which passed 300 of 300 runs, and 40 with the race detector. |
| `FuzzFrameReader` | A large buffer must equal its reservation, and had no other bound. | **Weaker, partly restored** | It is now bounded by its frame, and a new seed reaches that branch. Doubled buffers fail it. By design, it no longer follows the bytes that have arrived. |
| `latencyModel` | Any creation of an existing record was a permitted mismatch. | **Weaker, restored** except for status records | The package passes. `TestLeaseCoversARunThatAdvancesFurtherThanEarlierOnes` needs the exception. |
| `TestConditionalCommitsKeepHalfOfCapacityInOverload` | One workload gained a put. | As strict, but **the former workload had no overload test** | That workload now causes no refusal. `TestExistenceConditionsDoNotOverloadTheirKey` requires that all its calls succeed. `Q6.stalePrepare` is detected. |
| `TestWritePeriodFollowsTheCostOfSending`, `TestWritePeriodGrowsWithSaturation` | A higher load, and a smaller saving | Weaker by design | Pacing lowers the utilization from 0.9 to 0.75 in virtual time, and [both values are now exact](bug-quick-tests-need-cores-and-root.md). |
| `TestLargestValueIsRebuilt` | Virtual time | **Weaker, [open](bug-loosened-tests.md#what-remains)** | Its sizes and assertions are the same, but processor time can no longer cause an election. In real time it [failed on a starved host](bug-tests-depend-on-host-speed.md). |
| `TestRollingUpgrade` | The variants without faults run alone. | **Weaker, [open](bug-loosened-tests.md#what-remains)** | The assertions are the same, with less competing load. |
| `TestCopyOfAClusterNeverWritesToTheOriginal`, `TestCopiedSeedDoesNotLeadToTheOriginal` | The copy has its own runtime directory. | **Weaker, [open](bug-copy-with-shared-credentials-stops-original.md)** | The former set-up has an expected failure. |
| `TestSheddingNodeRefusesAllButLatencyBoundCallers`, `TestRetriesWaitForAThrottledNode` | Deleted | Reversed by design | [Admission by age](admission-by-age.md) has neither mechanism. `TestAllOperationsOfACallShareOneRank` asserts its rule. |
| `TestOverloadedServerGetsFewRequests`, `TestLateTicketSuspendsRequiredOrder`, `TestOutageEndsOrderingAndChangesAggregator` | [Replaced](tests-replaced-for-overload.md) | The first two are reversed by design, and the third is stricter. | `N1.backoff`, `N1.silentLink`, `N6.outage` and `N7.lateTicket` are detected. |
| `TestSyncServiceTimeExcludesWhatLoadCauses`, `TestSyncTimeIsThatOfTheFastestLiveQuorum` | Moved. One stalled sync counts as service time. | Reversed by design for the stall, otherwise as strict | The values are still exact. The end of the stall and a saturated slow disk are new cases. |
| `TestFeedIsFollowedAcrossALeaderChange` | Two readers' cursors may differ. | As strict on behaviour | It compares every other field, and resumes from both cursors. |
| `TestSaturatedNodeOfSmallClientsRefusesOnlyItsExcess`, `TestRefusalOfAShortTimeoutDoesNotRefuseLongerOnes` | An earlier window and a share of 0.4 instead of 0.15; 5 s instead of 1 s | Stricter | |
| `TestOperationThatEndsWorkPassesAFullClientWindow`, `TestOnlyALargeWindowFollowsItsOwnReplies`, `TestQueueingIsTheExcessOfTheSlowestKindOfStoreRequest` | The set-up follows new state. | As strict | The expected values are the same. |
| The model of `writerhost` | A node can know its disk delay. | As strict | No released test sets both `reportsSyncTime` and `diskDelay`. |
| `lockcost_test.go` | The waiters also put their item. | As strict | Without the put they no longer conflict (C17), and two tests fail. The limits are the same. |
| `TestOvertakenRequestIsRetransmitted` and two others | A copy need not be the same pointer. | As strict | `isCopyOf` compares all but the timeout. |
| `TestRaceEarlyCheckDoesNotCoverRecreatedLocalStatus` | The second read has its own request ID. | As strict | `O6.localPending` is detected. |
| `sync_round_test.go` | One deadline is 1 s shorter, and locked runs are counted. | Stricter | |
| `limits_test.go`, `overwrite_test.go`, `wideread_test.go`, `slow_writer_test.go`, `lossy_update_test.go` | The expected failures name their error or a bound. | Stricter | |
| `TestConflictsNeedNoTimeout`, `model_closure_test.go` | Ten seeds | Stricter | Seed 1 remains, and is the default of the other tests. |
| The storage simulation and `trustedposition_test.go` | A second disk for records, and more faults | Stricter | The default setting does not write that disk. `requireImageIsDistrusted` restores both. Every scenario still ends with `waitUntilConverged`. |
| `recovery/enumeration_test.go` | Restarted members and old images have a verified disk. | As strict | That is the case in which an old image is trusted most. |
| `TestSyncRecordsOfAnotherDataDirectoryAreDataEvidence` | Another installation | As strict | `TestSyncRecordsOfAMistypedPathAreDataEvidence` has the former set-up. |
| `TestServiceContinuesThroughPartialPartitionsInAClusterWithCells`, `TestBacklogOfAFailoverMovesNoLeader`, `TestRebuildEndsOnALinkThatIsSlowerThanTheWrites` | [Restored earlier](bug-loosened-tests.md) | Stricter | |
| `TestClosureEndsWhileItsSessionPollsWithAShortTimeout`, `TestLossOfAWholeShardCanBeAccepted`, `TestIntactMajorityServesAfterAPartitionDuringARebuild`, `TestTypeScriptExportWithARetiredElementIsAccepted` | Expected failures became regressions. | Stricter | |
| `TestClientAndCoordinatorFollowRestoreIntoNewCluster`, `TestFixturesOfEveryReleaseOpen`, `TestSnapshotAndTransactionsLeaveNoGap` | They require a new refusal, report or lease. | As strict | The former checks follow the new ones. |
| `TestOverlappingCommandsLoseNoSessionState`, `board/removal_test.go` | A token's first element; a third cookie | As strict | The token's IDs are compared separately, and the cookie is named. |
| `TestOfflineExportReportsWhatTheDirectoriesLack` | It permits an `id_horizon` before the year 2000. | As strict | That bounds no ID. |
| `publisher_test.go`, `continuous_test.go`, `backup/cluster_test.go` | A sleep, the latest point by its time, exact lines of `id_horizon` | Stricter | The sleep keeps the host's clock from hiding the rule. |
| `acceptloss_test.go`, `storeloss_test.go`, `mistakenhistory_test.go` | A restore overwrites before it deletes, and IDs expire after an acceptance. | As strict | The restored content is the same, and the command expires IDs too. |
| `TestReadAfterAWriteReturnsNoUnconfirmedCommit` | A read before the scenario | As strict | The fault and the assertions follow it unchanged. |
| "a watch leaves an expired connection without an interruption" | Split | As strict | A proxy sends the GOAWAY that the coordinator no longer sends. |
| Tests that skip without a kernel feature | They fail in CI instead. | Stricter | |
| Tests of this release that were edited after 85524bd0 | Expected failures became regressions, and cases were added. | As strict or stricter | `TestReturnToACopyIsAGapAfterAMarkWithoutWitnesses` lost its case with witnesses, which `TestReturnToACopyIsAGapAfterAnyNumberOfTakeovers` has. |

## Checks that could not fail

- **`read-progress`** accepted a refusal of every call. The audit now repeats a refused trial for up to 2 minutes, and `TestProgressTrialFailsIfEveryRepetitionIsRefused` fails without that rule.
  `TestQuickSeeds` requires five times as many successes as refusals. It had 157 and 4 for reads, and 156 and 5 for closures. A single seed still permits a refusal.
- **Two expected failures** were said to be unable to notice a fix. The one for TypeScript is now a regression of `Parse`, where the fix is.
  `TestOldAgentThatHaltedOnAFinalizedLeaseCanBeUpgraded` gives the present code the line that 0.4.0 saves. That release cannot change, so it notices a fix in the reading of that line.

The new and changed unit tests passed 40 runs each. The package of the simulation, and `TestAuditPassesUnderToleratedFaults`, ran once.
The changes to the oracles were read only in part. [Another review](review-of-monotonic-conditions.md) covers the narrower check of a condition on existence.
