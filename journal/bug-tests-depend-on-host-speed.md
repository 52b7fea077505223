# Some tests depended on the speed of the host

State: open after an attempt.

Found by a model reading the journal. None of these tests failed here before the changes, at a load average of 60 to 90 on 32 cores.

| Tests | Before | Change | After |
|---|---|---|---|
| `TestAbandonedBackupExpiresAndLeavesNothing` | Its commits had to fit in a lease of 8 s. | Virtual time | 20 of 20 with the race detector |
| The 12 cases of `checkRebuild`, which include those of the store's fault suite that had failed | The whole suite passed once, with the detector on two shared cores. | Virtual time. The cold load pauses for 1 ms, so that the clock advances. | 72 of 72 with the detector |
| The membership tests | The package passed twice on two shared cores. The slowest commit took 4.7 of 30 s. | None: they run real processes. | |
| `TestSaturatedClusterDoesNotCollapse` | 60 of 60 | None: it already has virtual time. | No failure in over 500 runs of this and near variants; the worst did 1,234 calls of the 1,080 required. |

In the worst runs of the last, one node keeps 500 ms of queueing for seconds. Two guesses changed nothing in 210 runs each: that it learns a wrong normal latency while few
requests are in progress, and that its report expires while requests are in flight.

Two other tests each failed once, and the product was wrong in both:

- `TestSaturatedNodeGetsOnlyWhatItCanServe` had refusals only after 3.75 s. A client assumes at least 100 replies/s from a node, so with 8 it never expected a long wait.
  A call that times out in the queue now starts the shedding (`TestOverloadOfASlowNodeIsRefusedAtOnceAfterAQueueTimeout`).
- `TestClientsFollowTheReplacementOfEveryNode` had a call refused as overloaded. It was not reproduced. By the code, 224 ms of queueing started the shedding, although the calls had 30 s. That threshold now follows a
  long timeout, up to 1 s (`TestCallWithALongTimeoutStartsSheddingOnlyAtALongerQueue`).

Two more failed at a load average of 250, and the tests were wrong:

- `TestCrashesDuringRebuild` waited for a move after the last had ended. A role that misses the moves now gets another rebuild, so each role still crashes during one.
  `TestMoveToATargetThatNeverReturnsIsUndone` had the same race.
- `TestCutShardScenarioSeparatesAffectedTransactions` has a timeout of 1 s, which a starved host exceeds with no fault. Beside 50 busy loops on two cores, it failed 13 of 18 runs.
  Its time scale now follows the CPU share of a busy thread, which is measured before its only run.

`predecessor.test.ts` counted 264 Settle calls instead of 200, because attempts that timed out were sent again. It now has mock timers, and passes with an injected stall of 3 s.

At a load average of 150, the four `TestQuickSeeds` tests reported 11 hangs in seeds that otherwise pass. Together they ran four workers per processor, beside the scenarios.
They now run alone, with the same limit. `TestSeedsAreReproducible` later reported two, at a load average of about 80.
One event may take 5 s, but only 0.5 s if the live heap exceeded 512 MiB, and other tests of the package raise it to 705 MB. That is the likely cause of both.
The shorter limit now needs a growth of 512 MiB during the event, as an endless loop that allocates causes. `TestLargeHeapOfOtherCodeIsNoHang` fails without that.

These counts are failed runs with the race detector. *Starved* means several processes on two shared cores, at a load average of 200 to 300 that varied between runs.

| Test | Cause and change | Conditions | Before | After |
|---|---|---|---|---|
| `TestBurstIsNotRefused` | [The product](bug-burst-retries-without-progress.md); the test is unchanged | Starved, 16 busy loops for 100 s | 4 of 6 | 0 of 6, in up to 247 of its 300 s |
| | | `GOMAXPROCS=2`, stopped at 60 s | 3 of 12 | 0 of 12, in up to 22 s |
| `TestBlockedKeyNamesTheStatusShard` | Its 2 s ended before the agent's report. It and the four other tests of `newFaultContext` now have virtual time. | Starved, 16 busy loops | 2 of 6 | 0 of 6 |
| `LargestRequests` through the network | The adapter extends a read's 5 s only while other calls succeed, as lease renewals do. The check now sends small reads. | Scans of 12 s (`TestLargestRequestsPassWithSlowScans`) | 1 of 1 | 0 of 1 |
| | | Starved | 1 of 6, in the write | 0 of 6 |
| `TestAuditPassesWhenGivenUpDisksReturn` | The fault paused the clients for most of the traffic. They now continue until each workload has read, for up to 2 min. | Starved | 0 of 4 | 0 of 4 |
| | | The command with `--duration 1ms`, no detector | 1 of 4 | 0 of 4 |
| `TestCutShardScenarioSeparatesAffectedTransactions` | See above | Starved, 16 busy loops | | 0 of 6 |

The write of 32 MiB in `LargestRequests` can still time out: it did in 4 of 4 starved runs beside 12 busy loops, and no change addresses that.

These failed later, at a load average of 200 to 600:

| Test | Failed runs | Cause and change |
|---|---|---|
| `TestCutShardScenarioSeparatesAffectedTransactions` | 1 of 2; none of 10 after the change, at a lower load | It measured the host before the build, and before the other tests of its package had started their clusters. It now measures after the build, and runs alone. Its limits are unchanged. |
| Four undo tests of `internal/server/node` | 3 of 3 on a saturated disk, where a cluster needed about 30 s to start | They exceeded their timeouts. No change. |
| `TestRandomChangesAndFaults` | 1 of 9, and then none of 26 | One replica was wiped and another killed, and handshakes then failed for seconds. A new benchmark waits only 10 s for all shards. No change. |
| `TestCheckedLoadWithFaultsOfAgentsAndServers` on etcd | 1 of 19, in a run in which `LargestRequests` timed out too | The ID of a preload commit exceeded the retention of 5 s, and the benchmark repeats an expired ID until its timeout. No change: a new ID could apply the commit twice. |
| `TestConcurrentBodiesOfAllSizesArriveIntact` | 1 of about 115 | The run took 16 s, so the server's header timeout of 10 s probably closed a connection. No change. |

The rest of the store's fault suite and the membership tests still use real time, and a slow enough host can fail them. No test shows that, since it is a property of the tests.

`TestBurstIsNotRefused` failed once in a full run with `-race`, beside the simulation on 24 threads: a late commit of the burst was refused. It passed 22 other runs beside load.
It now has [virtual time](test-tiers.md#tests-that-changed).

**Release 0.5.1.** While the host took 43 to 54% of the VM's CPU time, a full run at a5282550 failed `TestLargestValueIsRebuilt` under the race detector: its first write of 32 MiB did not commit in four terms.
Beside that run, the test then passed 6 of 6 times at that commit and at 398f0573, in 51 to 59 s at both. The cause of the failure was not traced, and the test is unchanged.
`LargestRequests` of the conformance suite, and the case after it, timed out in the same run. The expected failure `TestCommitIsNotRefusedWhileSlowUploadsHoldTheBudget` passed, since its ten trials took 7.5 s each; it now skips if no trial is timely, and is in the integration tier.
In a run of the quick tests, two tests of the coordinator had a request reset after 2 s without data: `TestStalledUploadsOfManyConnectionsReleaseTheBudget` and `TestOverloadIsRetryableAndExecutesNothing`.
Two packages took over 30 minutes there, so `.ci/run` now lets a package run for 65 minutes with the detector, and for 50 without, before it counts as hung.
`TestRollingUpgrade/etcd/faults=false` failed once with refused calls, at a load average of 100.

Later, the upgrade test got [more of the host](bug-upgrade-variants-starve-each-other.md), and a [bug of the coordinator](bug-coordinator-pause-counts-as-slow-upload.md) reproduced one of its two failures.
`TestLargestValueIsRebuilt` now has virtual time, so that copies of 32 MiB cannot outlast its election timeout of 2 s. That this caused its failure is inferred from the four terms.

## Two failures at c86a5ecd

Found by CI. Both were bugs of the product, and neither test was changed.

- `TestQueuedEntriesOfSeveralShardsCauseNoElection/102400_bytes` [lost a leadership](bug-idle-follower-times-out-early.md) in 6 of 360 runs.
- In `TestClientAndCoordinatorRefuseOldDisksAfterAConfigReload`, the one shard [did not serve on the old copies](bug-up-is-ready-before-third-sync.md).

## An abort of the race detector

It did not depend on the host's speed, and has [its own entry](bug-race-detector-aborts.md).

## Refusals when shards return

`TestHealthyCallsSucceedWhenShardsReturnAtHighLoad` failed 1 of 60 runs at e9bacbbe, and 5 of 72 with [the probes of a client's window](bug-slow-call-fills-small-client-window.md).
A model counted the messages after the return: the clients' probes of the down shards, and their copies, queued for 500 ms at the followers, which then began to shed.
With [the backoff of those probes](bug-zone-loss-leaves-pair-without-leader.md), the unchanged test passed 160 of 160 runs.
