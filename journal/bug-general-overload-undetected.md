# A node missed that the others refuse calls, and the refusals outlasted the overload

State: fixed.

Found by a model repeating the tests of the flow control. No release had this throttle.
`TestManySmallClientsDoNotOverloadTheCluster` had refusals over 2 s after the load had fallen in 3 of 185 runs.

**Cause.** The refusals of two nodes relieve the third, whose throttle then becomes inactive. When its queue returns, it should refuse at once, since two others do. Traces of the four slowest recoveries showed that it reported a delay for over 1 s instead.
Clients that refuse calls anyway ignore a delay, so the node overestimated its backlog, and then admitted a sixth of the calls. If the load fell at that moment, small clients followed that report for 2 s. The node had missed the others' state in two ways:

1. A report goes to the leaders of eight shards that a hash selects. With three nodes and 15, 24 or 48 shards, node 2 reached only node 1, and so did node 3.
2. A node that sheds did not count while its level was 0, which the refusals of the others often cause for a second.

**Fix.** In a cluster of about three nodes, a report also goes to each leader that the hash omits. A shedding node counts at any level.

| Variant | Runs | Failed | Last refusal after 1.5 s | Updates of shedding nodes that admit under a quarter, in the last 10 s of the overload |
|---|---|---|---|---|
| Before | 185 | 3 | 8 | 0.78% |
| Up to eight distinct leaders, in a cluster of any size | 134 | 0 | 0 | 0.05% |
| That, and level 0 counts | 279 | 0 | 0 | 0.00% |
| **Further leaders only in a small cluster, and level 0 counts** | 189 | 0 | 0 | 0.00% |

The latest refusal of the last row came after 1.44 s. Distinct leaders were not kept for larger clusters: with them, the hot key's node of 24 completed under 900 of 1,848 calls in 7 of 233 runs, against 0 of 75. The test's limit is 740, and none failed.

| Other test | Before | After |
|---|---|---|
| `TestSuddenOverloadKeepsTheGoodputAndEndsWithItsCause`, 200 clients from a cold start: failed runs | 1 of 78 | 1 of 554 |
| The same: runs with a p99 above 50 ms in the fourth second after the overload | 10 of 78 | 4 of 554 |

[Those runs remain open](bug-recovery-from-overload-varies.md).

**Safety.** These rules only decide which calls are refused before they start.

**Cost.** For up to 2.8 s after two nodes have stopped refusing calls, a third that saturates refuses its excess instead of delaying it. All of this was measured in the models only, and not on real processes.

**Tests.** `TestEachOfThreeNodesForwardsItsReportToBothOthers` and `TestSheddingNodeAtLevelZeroCountsAsOverloaded` fail without the fix. The two flaky tests are unchanged.
