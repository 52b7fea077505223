# A lightly loaded node does not notice that its directory `state` is deleted

State: fixed.

0.5.0 has it too.

Found by a model testing the operator's tools, after [a review's lead](review-of-closed-shards-and-services.md#lead). At two commits per second, the node kept voting for 70 s, and `status --check` and `node wait-stoppable` passed.
At about 100 commits per second it rebuilt within 2 s, because the rename of the log's size marker failed. The deletion of `state/engine` alone went unnoticed for 60 s at that rate. No write was lost in three runs that then killed all nodes.

**Cause.** `pollDirectory` checks only the identity file, which is outside `state`.

**Fix.** It checks `state/log` and `state/engine` too. The node then rebuilt its state after 1.4 s. It does not notice [the deletion of only the files](bug-deleted-log-files-unnoticed.md).

**Tests.** `TestIdleNodeNoticesADeletedPartOfItsState` failed without the fix. On real processes: `TestReproduction/upgrades/deleted-state-unnoticed`.
