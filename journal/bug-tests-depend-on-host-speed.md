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
  The phases without the fault are now a control: if calls fail there, the same transactions run on a time scale of 4, then 16. The assertions are unchanged, and do not decide that. It then passed 18 of 18, of which about 6 ran beside the busy loops.

The rest of the store's fault suite and the membership tests still use real time, and a slow enough host can fail them. No test shows that, since it is a property of the tests.
