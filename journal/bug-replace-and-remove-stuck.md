# Two replacements and a removal deadlocked the planner

State: fixed.

Found by a model testing membership. On four nodes, `replace 1`, `replace 3` and `remove 4` in a row left all three leaving for good, with no fault.

**Cause.** The planner tried only the first replica of a shard that had to move. That one had no target, because the only candidates were reserved as successors.
The move that would have ended their reservation was never tried.

**Fix.** It tries every replica, and a replica that must move may go to a reserved node if no other can take it. A successor can then get more than its predecessor's
replicas, which the balancing corrects afterwards.

**Tests.** `TestTwoReplacementsAndARemovalFinish`, and `TestRandomHistoriesFinishDespitePermanentFailures`, in which failed nodes never return: 11 of its 600 histories were stuck before.
