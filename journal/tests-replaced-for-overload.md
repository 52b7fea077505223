# Tests of 0.5.0 that the work on overload replaced

| Removed test | Replacement | Difference |
|---|---|---|
| `TestLateTicketSuspendsRequiredOrder` | `TestTicketsBelowTheClockSuspendRequiredOrder`, `TestRequiredOrderResumesRightAfterAGap` | A moving share replaced the rule of 50 timely tickets in a row. |
| `TestOutageEndsOrderingAndChangesAggregator` | `TestOutageEndsOrdering`, `TestSilentAggregatorIsReplacedWithoutLosingTheSequencer`, `TestOnlyALongOutageReachesFurtherAggregators` | Split, since a node now has a fixed second aggregator. |
| `TestOverloadedServerGetsFewRequests` | `TestOverloadedSequencerGetsFewerRequestsOnlyFromIdleNodesThatOrderNothing` | The backoff that it required caused the collapse, and remains only in that case. |
| `TestLevelFollowsTheQueueingAfterATrigger` | `TestReportFollowsOnlyALastingQueue`, `TestSustainedExcessIsRefusedUntilItEnds` | The controller is new. Its outcome on a modelled queue is asserted, and no longer its exact levels. |
| `TestOnlyASustainedBacklogStartsShedding` | `TestBacklogOfAStallOnlyDelaysCallsNearTheCapacity`, `TestSustainedExcessIsRefusedUntilItEnds` | **Weaker in one respect.** The old test permitted no shedding in 3.5 s of saturation. The new one covers stalls of up to 1 s, and shedding starts at a backlog of 1.5 s. |
| `TestSheddingNodeRefusesAllButLatencyBoundCallers` | `TestAllOperationsOfACallShareOneRank` | **Reversed.** The exemption is deleted, so latency-bound callers are refused too. |

A model that had not written them [found the sequencer's replacements as strict](review-of-expiry-takeovers-and-tickets.md), and [another noted the reversal](review-of-liveness-and-admission.md).

The controller's tests and `eventloop/packets_test.go` were only read once, briefly, by a model that had not written them. The latter now expects no write period on a loop with slack, and half of it at a load that had the whole.
In `writerhost`, `node_test.go` and `admission_test.go` changed only for a new parameter, and `nodegate_test.go` primes another estimator. `model_test.go` now gives nodes their disk delay, which they had to infer.
