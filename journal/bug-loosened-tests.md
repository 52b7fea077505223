# Tests that were loosened for 0.5.0, or cannot fail

State: open for the items of the last section.

Found by a model reviewing the changes to tests between 0.4.0 and 0.5.0. Another model restored them.

| Test | How it was loosened | Now |
|---|---|---|
| `TestSaturatedNodeOfSmallClientsRefusesOnlyItsExcess` | c35acdd4 moved its window from seconds 4 to 8 to seconds 7 to 10. | It has its former window. It then showed [a bug](bug-throttle-follows-stale-estimates.md), which is fixed. |
| `TestRefusalOfAShortTimeoutDoesNotRefuseLongerOnes` | d665d4aa shortened it from 5 s to 1 s, since it had failed 22 of 300 runs. | 5 s again. With [admission by age](admission-by-age.md), it passed 600 of 600 runs. |
| `TestSlowUploadsOfManyConnectionsLeaveCapacityForOthers` | b3153d03 made it wait for the fault to end. | [The refusals meanwhile](bug-slow-uploads-refuse-other-calls.md) have a test of their own. |
| `TestRebuildEndsOnALinkThatIsSlowerThanTheWrites` | Since 923faeb7, one installed round in 15 s satisfies it. | Its bug is [open again](bug-slow-rebuild-never-ends.md), and it has an expected failure. It keeps the 15 s, since 10 s failed 9 of 25 runs, which no mark can express. |
| `TestBacklogOfAFailoverMovesNoLeader` | 8998089d permitted two moves. | Its first form is back. |
| `TestLeadersLeaveANodeWithLossyLinksOnlyIfOthersAreBetter` | 0c5c9546 raised its stalls from 13 to 34% of the time, and doubled its limit. | Its former stalls and limit. Their phase was random, and is now each of three. One is [an open bug](bug-stalls-between-heartbeats-undetected.md), and [another bug](bug-suspended-follower-is-no-successor.md) is fixed. The rest passed 400 of 400 runs. |
| `TestBurstIsNotRefused` | 246ac759 gave it virtual time, after one refusal with the race detector. | The former test runs too, as `TestBurstIsNotRefusedInRealTime`. [The probable cause](bug-burst-refused-before-its-begin.md) is fixed. |
| `TestServiceContinuesThroughPartialPartitionsInAClusterWithCells` | It omitted the large write of the original. | It has that write. |
| The oracle of the profile `references` | It accepted any later key once a closure had followed an index. | [All six reports are traced](referenced-keys.md), and it exempts only fetched keys. |

## Checks that could not fail

| Check | Now |
|---|---|
| The tests of asynchronous log writes and of copied directories could skip. | `.ci/run` sets `REQUIRE_KERNEL_FEATURES`, with which they fail instead. |
| No slow-disk test took the asynchronous path. | The tests in `storage/asynclog_test.go` withhold the completion of real writes. Those are not acknowledged, the other two nodes continue, and the hang is reported. |
| Six expected failures accepted any error, and one had no lower bound. | They use `knownbug.ExpectError`, which compares the message, and that one permits a third of the calls to fail. |
| A command in `docs/security.md` ran no test in one package. | `TestEachTestCommandOfTheManualRunsATest` fails with that command. |

## What remains

- `TestRollingUpgrade` has its rates and assertions, but runs each variant without faults alone, and keeps etcd in memory. [A control](bug-upgrade-variants-starve-each-other.md) showed that a starved host fails it with no upgrade.
  So no test shows [the failures of an upgrade near the capacity](bug-brief-peak-not-held.md).
- A saturated node starts refusals after about 1.5 s, where 0.5.0 tolerated 3.5 s because of [a restart that failed 6.5% of the calls](node-throttle.md). [A review](review-of-edited-tests.md) found the former assertion deleted.
  It holds the queueing constant whatever the clients do, so it does not show that calls fail more often. That case has not run on VMs with the new controller.
- `TestLargestValueIsRebuilt` has virtual time, so it no longer shows an election that the processor time of a large value causes.
- The reproductions with slow syncs disable asynchronous writes, since they delay a system call. A delay below the file system needs a device of its own.

**Test.** `TestSaturationOfSeveralSecondsStartsNoShedding` is an expected failure. None shows the others, since they are properties of the tests.
