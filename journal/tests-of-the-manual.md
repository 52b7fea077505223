# Running the recipes and the runbook as written

A model listed the recipes and procedures, found their tests, and ran the others on real processes.

## What failed

| As written | Result | Change |
|---|---|---|
| After a restore into a new cluster: replace `cluster.yaml`, then create the feeds | The consumers switched, and ended with `ErrFeedNotFound`. | The feeds are created before the switch. |
| The same procedure named no service credentials | By reading: a backup has none, so a service could not connect. | They are a step. |
| It stopped the old cluster, and repeated the changes of access lists, after the switch | By reading: a host without the new files still gets its commits acknowledged by the old cluster, and the others serve the old access lists. | Both precede the switch. |
| A restore into erased nodes, with everything left running | A consumer with a credential ended with "is revoked", and the continuous backup exited. | The procedure stops and starts both. An erased cluster cannot distinguish their credentials and feeds from deleted ones. |
| The recipe for live updates, with a switch of cluster during its read | It ended with `ErrInvalidToken`. | [It starts a new session](bug-watch-recipe-ends-at-restore.md). |

[One entry](bug-runbook-switches-before-feeds.md) records the first four. All other steps worked as written.

## Tests

"Processes" marks a test of real processes. The tests in bold are new.

| Recipe | Tests |
|---|---|
| All five, and `feed create` | `TestDocumentedRecipes` (processes), `TestGuidesQuoteThisCode` |
| A large board; an activity feed; a migration | **`TestCallsAndJobsFailDuringAnOutageAndSucceedAfterIt`**, with values of 1 MiB; `TestMigrationConvertsLargeCards` |
| Live updates; a search index | The two tests of a restore below, with cards of 1 MiB; `TestWatchedBoardOutlastsAnOutageOfACardsShard`, `TestIndexIsRebuiltAfterItsCursorExpires` |

| Procedure | Tests |
|---|---|
| A lost node: the process; the disk | `TestRollingRestartFailsNoTransaction`, `TestNodeIsNotReadyWhileItRecovers`; `TestNodeCommandRebuildsADeletedDataDirectory` (processes) |
| A lost node: `replace`; `remove`; the rebuild | `TestCrashesDuringReplace`, `TestNodeCommandsChangeAClusterThatUpReopens`; `TestCrashesDuringRemove`; `TestCrashesDuringRebuild` (processes) |
| A lost majority: a minority is named; a majority; `--new-address` | `TestNodeThatMissesAFullRestartIsFencedAndRejoins`; `TestErasedMajorityStaysDownUntilTheLossIsAccepted`; `TestLostMajorityResumesWithANodeAtAnotherAddress` (processes) |
| A lost majority with `--external-agents` | **`TestLossOfTheBundledStoreIsAcceptedOnBothClusters`** (processes) |
| Exporting abandoned data | `TestGivenUpDirectoriesExportEverySavedTransactionWhole` (processes) |
| A restore into a new cluster, with its feed, credential and continuous backup | **`TestApplicationFollowsARestoreIntoANewCluster`** (processes) |
| A restore into erased nodes, with the same and an added node | **`TestApplicationFollowsARestoreIntoErasedNodes`** (processes) |
| A full disk: more space; a snapshot that waits; `drain` | `TestFullNodeWithMoreUnflushedKeysThanItsReserveRecoversOnceItHasSpace`; `TestSnapshotThatDoesNotFitWaitsWithoutTraffic`; `TestCrashesDuringDrain` (processes, with space) |
| An old restore point: a missing process, and a failed step | **`TestRestorePointsResumeOnceTheCauseInTheLogIsRepaired`** (processes) |
| An old restore point: a lost file; a gap | `TestDamageOfTheLatestPointStartsANewBase`; `TestStoppedBackupLeavesNoPinAndContinuesAfterAGap` |
| Lost configuration or credentials: the bundled store, with an added node and a service; an outside store | **`TestLostConfigurationAndCredentialsAreRecreated`**; `TestLostFilesAreRecreated` (processes) |
| A blocked key | `TestStatusNamesTheBlockerOfAKey` (processes), which now also repairs the shard and reads the key |

The test of the new cluster failed with the former order of the steps, and that of the erased nodes without the stop of the consumers. The other new tests cover steps that already worked.
Each new test of processes passed 25 to 40 repetitions on four shared cores, at a load average of about 100, and took 7 to 27 s there. They run in parallel.

## Single runs without a test

All used three nodes on four cores of a busy host.

- **A full disk** needs a mount, and so root. With node 1 on a full tmpfs of 700 MB, none of 300 puts of 1 MB failed, and `status` named the cause. `/readyz` answered 200 about 20 s after the space was freed.
  Full again, the node was drained to a new one in 3 s, and `activate` gave it replicas again.
- **510 events and 70 cards of 1 MiB,** with all nodes killed for 14 s during each job. The index and the migration completed in one call.
  `deleteActivityBefore` needed 1.7 s without an outage. With one, it failed during the outage, timed out twice on the restarted nodes, and then completed.
  `readBoard` and `watchBoard` report the limit of 64 MiB for that board, and a page of 60 cards is served.
