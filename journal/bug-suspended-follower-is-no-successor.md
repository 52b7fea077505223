# A degraded node gave all its idle shards to one peer

State: fixed.

Found by a model restoring `TestLeadersLeaveANodeWithLossyLinksOnlyIfOthersAreBetter`. In about 1 of 100 runs, the two healthy nodes ended with four and two leaders, instead of three each.

**Cause.** A stall resumes a [quiescent](quiescent-shards.md) leader. It then counted only Raft messages as signs of life, but a follower that is still suspended sends only empty frames.
In the trace, the last of those was 4 ticks old, and the last message 14. So that follower was no successor.

**Fix.** Each frame also counts while the follower's flag of quiescence stands. That lasts at most 5 s, and only progress depends on it: the choice of a successor, and how long a leader waits or keeps its log for a follower.

**Test.** `TestSuspendedFollowerOfAResumedLeaderRemainsASuccessor`.
