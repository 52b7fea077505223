# A snapshot transfer to a node that had just restarted was canceled

State: fixed.

Found by a model repeating `TestSnapshotsThatFitOneAtATimeAreInstalled`. It failed 4 of 108 runs after [the change of an idle node's ticks](bug-idle-follower-times-out-early.md), and 0 of 283 before. Why it became more frequent was not traced.

**Cause.** A restart clears the tick of the peer's last Raft message. A transfer that began before the next one looked long silent, so the leader's next tick canceled it. It then started again, which cost only time.

**Fix.** The silence counts from the restart at the earliest. That test is unchanged, and then passed 141 of 141 runs.

**Test.** `TestTransferToARestartedPeerGetsItsWholeTimeout`.
