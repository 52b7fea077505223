# Tests were changed or deleted without a review

State: fixed.

Found by a model reading the history from e4c8eb3 to 1217076. A model that wrote none of the changes has now reviewed them. [test-changes.md](test-changes.md) covers the later ones.

| Commit | Change | Verdict |
|---|---|---|
| 1217076 | `TestManySmallClientsDoNotOverloadTheCluster` on 6 nodes | [Restored](bug-many-clients-test-loosened.md) |
| e0014c0 | The audit runs `accept-loss` | [Restricted](bug-audit-accepts-loss.md) |
| f41606f, be6b3cc, 76ab6d0 | No demotion, merge order or full table | [Restored](bug-store-tests-skip-production-paths.md) |
| 1cd481f | Queue limits from 100 and 200 ms to 220 and 300 ms | Now 125 and 200 ms. The first follows the product's target of 112 ms. |
| 1cd481f | `TestStalledCallsDoNotThrottleOthers` replaced | Restored on the model with real agents: no refusal, and no backlog at the end. The 5,000 stalled calls do raise the others' p99 from 22 ms to 57-142 ms, which the test never limited. |
| a39b69d | Wasted writes from 3.6% to 8% | Not restored. The old limit fitted a sample of 8 closures; 40 gave 4% then, and give 6.4% now. No promise has a figure, and the broken rule gave 37%. |
| 24a1fd1 | Slow disk from 100 to 50 ms | Restored, and 500 ms added |
| 3c2b664, ea99638 | Lighter load in `TestIntervalFollowsUtilization` | Restored, with and without spare cores |
| 135fb59 | HTTP/1.1 cases dropped | The eighth case is restored, and the disconnect check as `TestHTTP1ConnectionContinuesAfterABlockedRequest`. |
| 8075092 | `FirstIndex > 1` | Restored to 100 |
| 9243f9d | `TestLargeRequestsAreDecodedOneAtATime` | Justified: `TestElementsAreAdmittedBeforeDecoding` and `TestDecodedElementsCountTowardTheByteLimit` check the bound that replaced it. |
| bc20897 | `TestFailedOpenLeavesNoGoroutine` | Justified: `TestConversionSurvivesACrashAtEachOperation` has all its assertions. |
| d53a8b6 | `maxCalls` from 4 to 1,024 | As strict: the test occupies the whole budget. |
| 9b7af55 | Six lock tests | Justified: lock queues replaced turns. The dead client is in `TestWideReservationOfADeadClientExpires`. |
| 61de90c, e67d0bb, 0a7ff4b, 37673a2, e299103, 840c6cc, ace4921, d53a8b6, 5b555bf, 9f49923, 1e100f9, 95aa60a | Tests of replaced mechanisms | Justified: each commit tests the replacement. Compared by the behaviour that each test names, not assertion by assertion. |

The skip of 28efd9e is gone. f25079b, ec425a4, e90159a, 4c64bea and aac7bb0 already had reviews.
