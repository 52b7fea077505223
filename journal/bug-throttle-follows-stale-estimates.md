# A throttle kept refusing calls after the queue had drained

State: fixed.

Found by a model repeating two tests of the flow control. No release had this throttle.

| Test | Failed runs | Cause, from a trace of each update and refusal | Fix |
|---|---|---|---|
| `TestSaturatedNodeOfSmallClientsRefusesOnlyItsExcess/hot_key` | 2 of 73 completed under 40% of the calls | The throttle takes the highest estimate of all shards and kinds of request. One without new samples stands for 0.5 s plus its own value. The node reported exactly 314 ms for half a second, and refused 85% of the calls, while its traffic fell by half. The integral term then needed seconds to fall. | The throttle ignores an estimate older than 200 ms. Replies still report it. |
| `TestManySmallClientsDoNotOverloadTheCluster` | 1 of 210 had a refusal 2 s after the overload | A refused call brings no new report. A client with two calls per second followed its last one for up to 1.6 s, and the node's backlog had lasted up to 0.7 s. | A report stands for 0.8 s instead of 1, and its share then doubles every 0.2 s instead of 0.4. |
| The same | | Such a client also counted as saturated after replies with no queueing, because their median lags by five replies. | Only a reply with a queue extends the saturation. |

| Measurement | Before | After |
|---|---|---|
| Share of the hot node's calls that completed: least, and median | 0.36 and 0.55, in 54 runs | 0.50 and 0.56, in 57 |
| Recoveries whose last refusal came after 1.25, 1.5 and 1.75 s, with only the last two fixes | 72, 32 and 4 of 78 | 39, 4 and 1 of 159 |

**Safety.** These rules only decide which calls are refused before they start.

**Cost.** A client that hears nothing of an overloaded node for 0.8 s sends it more calls sooner. This was measured only in the models, and not on real processes.

**Tests.** `TestThrottleIgnoresTheEstimateOfAKindWithoutRecentSamples` and `TestReplyWithoutAQueueDoesNotExtendTheSaturation`. The two flaky tests are unchanged.
With all three fixes, `hot_key` passed 501 of 501 runs, and the test of many clients 203 of 203. The least share was 0.41, against a limit of 0.4, so a rare failure remains possible. `slow_machine` was not repeated.
