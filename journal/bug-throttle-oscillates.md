# The level of a shedding node oscillates

State: fixed.

Found by a model repeating the tests of [the new admission](admission-by-age.md). No release had this controller.
`TestManySmallClientsDoNotOverloadTheCluster` still had refusals 2 s after the overload, and `TestSaturatedNodeOfSmallClientsRefusesOnlyItsExcess` sometimes completed 31% of the calls of a node that can serve 60%.

**Cause.** A trace showed a cycle of about 5 s, with the queueing between 16 and 190 ms. The integral term rose while a backlog drained, and then fell too far. If the load fell just after a trough, the backlog lasted 2 s more.

| Variant | Many small clients: failed runs | Hot key: failed runs |
|---|---|---|
| Unchanged: gains of 0.3 and 0.4 per second, and a release of 2.5 after 0.7 s | 12 of 120 | 4 of 90 |
| A release of 6 after 0.3 s | 2 of 60 | 4 of 60, now by the other nodes' latency |
| A release of 6, and an integral term of at most one doubling | 1 of 60 | 4 of 60 |
| That, and reports that decay after 0.4 s instead of 1 s | 2 of 360 | 9 of 150 |
| A release of 6 after 0.5 s, and reports that decay after 0.5 s | 2 of 120 | 2 of 120 |
| No longer wait at a window that still grows | 6 of 120 | |
| A target of 650 ms for the median latency | 7 of 120 | |
| Gains of 0.3 and 0.2, and a release of 8 after 0.5 s | 3 of 120 | 8 of 90 |
| Gains of 0.45 and 0.2, and a release of 6 | 1 of 120 | 1 of 90 |
| **Gains of 0.6 and 0.2, and a release of 6** | **1 of 210** | **0 of 120** |

My first guess, that the release was too slow, was wrong: a faster one deepened the cycle.

**Fix.** The last row. Both tests are unchanged, and the whole package then passed 30 of 30 runs. The gains were chosen on these two models. [The remaining failures](bug-recovery-from-overload-varies.md) are open.

**Test.** Those two tests, which show the bug only in a share of their runs.
