# Queueing at one node switched the tickets off everywhere

State: fixed.

Found by a model reviewing the flow control of 0.5.0, in the scale model. [400 machines](time-at-full-size.md) showed it too: in the overload, a node received 16 tickets per second instead of 72, and ordered 3 commits instead of 159.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 100 ms of queueing at shard 0 added 42% of messages in the whole cluster. | A node added eight times the queueing above 40 ms to its ticket period. | The period is constant. | `TestClusterKeepsGoodputInOverloadAndRecovers`, `TestRequiredOrdersContinueOnSlowAndStallingNodes` |
| A dead aggregator was noticed after up to 32 s. A round trip of over 320 ms counted as silence. | Silence was 32 outstanding requests, at the last backoff. | A node asks a second aggregator 80 ms after the last answer. | `TestSilentAggregatorIsReplacedWithoutLosingTheSequencer`, `TestLongRoundTripIsNoSilence` |
| A node kept a slow aggregator. | Only silence changed it. | Probes of the second one | `TestSlowAggregatorIsAvoidedUntilItRecovers` |
| One late ticket ended N7 for 50 tickets, and a burst of aborts for 10 s. | Both rules were older than a Commit's wait for late tickets. | A moving share, and a pause from 0.5 s on | `TestRequiredOrderResumesRightAfterAGap`, `TestPauseOfTheRequiredOrderGrowsOnlyWhileAbortsRecur` |
| Expired guards and other agents' orphan aborts paused N7. | A key's agent did not know the cause of an abort. | The outcome says it. | `TestOutcomeTellsAMissedOrderFromAnExpiredGuard`, `TestQueriedAbortsPauseTheRequiredOrderOnlyIfTheyMissedIt`, `TestResolveReportsAnAbortThatNoRequiredOrderCaused` |

[tickets-under-latency.md](tickets-under-latency.md) has the options, the measurements and the costs.
