# After an increase of `id_retention`, `accept-loss` refuses a correct clock

State: open. 0.5.0 does not have it.

Found by a model [reviewing the check of a slow clock](review-of-late-fixes.md). `id_retention` rose from 10m to 13m, and `accept-loss` then ran without a cluster time. In 2 of 2 runs it exited with 1, and called the correct clock 2.5 minutes behind.

**Cause.** `getMinTimeMs` adds the present retention to an idHorizon that was stored under the earlier one. The check stays, since the bug that it prevents commits an ID twice.

**Idea.** Store the retention beside idHorizon.

**Test.** `TestReproduction/upgrades/raised-retention-refuses-correct-clock` is expected to fail.
