# Slow uploads refuse other calls until they are reset

State: open.

Found by a model reviewing the changes to tests. [The fix for slow uploads](bug-slow-connections-hold-budget.md) also made their test wait until the budget is free. Without that wait, 5 of 5 commits of 480 KiB failed with `resource_exhausted`.

**Suspected cause.** A coordinator resets an upload only once it is 2 s behind 256 KiB per second. Until then it holds its part of the budget, and other calls are refused instead of waiting.

No fix has been tried yet. The [queue of snapshots](bug-slow-watch-client-blocks-coordinator.md) does not apply: it bounds one connection, and here each has one upload.
Idea: let requests of 64 to 512 KiB wait for a part of the budget that all connections share, as large ones do.

**Test.** `TestCommitIsNotRefusedWhileSlowUploadsHoldTheBudget` is expected to fail.
