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

[A later review](review-of-edited-tests.md) has restored the checks of the throttle that this page calls missing, except for the saturation of 3.5 s.

## A second check

A model that had written none of these read each change, and ran twelve mutations against the tests of their own packages.

| Change | Verdict |
|---|---|
| `throttle/throttle_test.go` | Stricter on outcomes, and caught 4 of 6 mutations. **It no longer checks** that the level stops at `maxLevel`, beyond which it would overflow its field in a report, or that a controller becomes inactive after shedding. Both mutations pass. Stalls in each second are no longer tested, only one per 40 s. |
| `eventloop/packets_test.go` | As strict for the new rule, and caught 3 of 3. Its paced case now requires a utilization below 0.75 of 0.9, where it required 0.1 of 0.25, so it accepts a smaller saving. |
| `TestClusterKeepsGoodputInOverloadAndRecovers` | **Weaker.** A median that stays at 1.5 to 2 times the normal one after an overload now passes. Refusals and failures are still caught. `TestSuddenOverloadKeepsTheGoodputAndEndsWithItsCause` keeps 1.5 times, on a simpler model. |
| `TestSuddenOverloadKeepsTheGoodputAndEndsWithItsCause` | **Loosened too,** in ad5022e7: 75% instead of 90% of the refusals must take under 100 ms, and the p90 of accepted calls may be 1.5 s instead of 1 s. No release had it. |
| The tie-break in `bulk/budget_test.go` | The bounds are unchanged, and it caught 2 of 2. It covers one order of simultaneous events, so it no longer shows the order in which the budget reaches 87% of the link's rate. |
| `TestPurgeCausesNoGap` | Stricter: it only gained an assertion. |
| c86a5ecd | Correct, and hedged copies now get the current limit too. Its test passes without the call of `CopyHeader`, since a Prepare with a deadline is copied anyway. That branch has no check there. The least round trip of 1 ns in the detour tests weakens nothing. |
| 37d251cd | Correct, and `WNOWAIT` leaves the exit status to its owner. After its timeout of 5 s, `Pause` returns no error although the process may still run. |
