# `status --check` and `wait-balanced` report health too early

State: fixed.

Found by a model testing upgrades and the operator's tools. A cluster in two zones gained a third zone and five replicas. `status --check` exited with 0 while the new replicas were still being copied, and the zone metric was 0. Without one zone, 1 of 2 shards then served, in 3 of 3 runs.
`wait-balanced` exited with 0 while a new node had no replica, in 4 of 4 runs in which that node started after the dead node timeout. The moves began 50 s later.

**Cause.** The check counts the five desired replicas, two of which have no data (`topology/zones.go`). A dead node is no pending work for the planner, and `wait-balanced` asks only nodes with replicas.

**Fix of the zones.** A moving shard is tolerant only if both its previous and its desired replicas are, since a joint configuration needs a majority of each.
That one rule covers a growth, a reduction and a move. The latter two had the same fault.

**Fix of `wait-balanced`.** It asks the active dead nodes, and keeps waiting if one answers without a disk error. That alone leaves a race with the start of a new node.
So the controller records whether a node had no replica when it was marked dead (`was_empty_at_death`), and the command waits for such a node even while it is silent.
It names the other dead nodes, whose replicas were rebuilt.

**Rejected.** Waiting for every dead node would break scripts that wait for a rebuild. Never marking an empty node dead would keep the replicas of a replaced node reserved for a successor that never starts.

**Cost.** One field of the placement table, which no protocol reads. A controller of an earlier release does not set it, so only the first half of the fix applies then.
A paused dead node delays the command by 3 s. The table does not say which nodes of a redirected resize have data, so a tolerant shard can be reported until its move ends.

**Tests.** Four cases of `TestListZoneDependentShards`, `TestWaitBalancedWaitsForANodeThatStartsLate` and `TestWaitBalancedWaitsForADeadNodeThatHasReturned` failed before the fix.
Also `TestReproduction/upgrades/resize-hides-zone-dependence` and `TestReproduction/upgrades/wait-balanced-ignores-late-node`.
