# The node of a hot key refuses nearly all calls

State: fixed.

`TestSaturatedNodeOfSmallClientsRefusesOnlyItsExcess/hot_key` failed 3 to 12% of its runs. A node with 0.6 of the needed capacity then completed under 110 of 1,425 calls, instead of about 800.
A model reviewing the flow control found that every such run had synchronized rounds (V5).

**Cause.** A timeline of a bad run, in steps of 0.5 s, showed the node's queue at 0.5 s for seven seconds, while it admitted 3% of the new calls. The admitted reads of the hot key had used up their ordinary rounds, and their synchronized ones
filled the node: up to 120 reports and queries and 101 replies to reports per step, of about 260 messages. A member repeated its report every 100 ms whatever the round trip, and the root answered each copy.
The root, which handles three reports of every member, was on the saturated node for a quarter of the rounds. None of those messages passes the throttle, which therefore refused everything else.

**Options.** The test's model with 0.5 of the needed capacity, which makes bad runs common. The cells are the calls done in seconds 7 to 10, and those that timed out before.

| Variant | Runs | Least | Median | Timed out, mean |
|---|---|---|---|---|
| Before | 20 | 45 | 401 | 98 |
| A. Reports follow the round trip of queries, and back off | 20 | 403 | 472 | 65 |
| The same without the backoff | 20 | 104 | 432 | 69 |
| A, and a round first waits like a retry for a throttled node | 20 | 363 | 480 | 74 |
| A, and every round from the fourth on waits so | 20 | 362 | 462 | 66 |
| A, and every paused write starts a pause interval | 20 | 387 | 455 | 69 |
| A and E: the root is on a node without a throttle | 60 | 414 | 561 | 47 |
| E and F: a pause of over 100 ms starts a pause interval | 20 | 127 | 489 | 69 |
| **A, E and F** | 40 | 395 | 511 | 47 |

My first guess, that the rounds must wait for the throttle, gained nothing. The copies were the cause.

**Fix.** A, E and F. Reports back off only while round trips are slow, so a fast network that loses messages keeps its ten copies per round. F gained nothing here. It is kept because it bounds the share of time for which slow rounds pause a key, and leaves fast ones alone.

**Why it is safe.** V5's argument relies on no pause and no timeout, and any member's shard may be the root. A deferred round still waits only once, for at most half of its timeout.

**Cost.** While round trips exceed 33 ms, a lost report is repeated later, and from 333 ms on the round is canceled instead.

**Tests.** `TestSyncReportBacksOffWhileRoundTripsAreSlow`, `TestRootOfASynchronizedRoundIsNotOnAThrottledNode` and `TestPausesOfUnconditionalWritesTakeAtMostAThirdOfTheTime`, since [a later rule](tickets-under-latency.md#pauses-of-v5) has replaced F. The flaky test is unchanged, and passed 500 runs in a row at 06ecd6a0, in five processes with `GOMAXPROCS=1`.
With [the new throttle](admission-by-age.md), it has its earlier window again, and requires 40% of the calls instead of 15%.
