# After an increase of `id_retention`, `accept-loss` refuses a correct clock

State: fixed.

0.5.0 does not have it. Found by a model [reviewing the check of a slow clock](review-of-late-fixes.md). `id_retention` rose from 10m to 13m, and `accept-loss` then ran without a cluster time. In 2 of 2 runs it exited with 1, and called the correct clock 2.5 minutes behind.

**Cause.** `getMinTimeMs` added the present retention to an idHorizon that was stored under the earlier one. So did the agent's estimate, for which the command would have waited.

**Fix.** The write that advances idHorizon also stores the retention, and both use that. The check now applies only if the nodes have no [extrapolated time](bug-slow-clock-misses-lost-ids.md).

**Safety.** Each advance leaves idHorizon at least the stored retention behind the time, so their sum is a lower bound.

**Cost.** The shard record has one more field. One that an earlier release has last written lacks it, and the present retention applies until the next advance.

**Tests.** `TestRaisedRetentionDoesNotAdvanceTheEstimatedTime` fails with the mutation `S14.storedRetention`. `TestReproduction/upgrades/raised-retention-refuses-correct-clock` failed before the fix, and passes.
