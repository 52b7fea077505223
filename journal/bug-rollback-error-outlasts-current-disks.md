# A client kept refusing a cluster after its current disks had returned

State: fixed.

Found by a model reading the client. Once a client had seen old copies of all disks, it refused every reply until a new history or its own restart.

**Cause.** It could not tell the current disks from copies that had overtaken them. It also recorded the positions in the replies that it refused.

**Fix.** It accepts a leader whose [recorded predecessors](bug-cluster-copy-accepted.md) continue its last accepted position, and records no position while it refuses replies.

**Cost.** One query to each new leader.

**Tests.** `TestClientRefusesACopyThatHasOvertakenItUntilTheCurrentDisksReturn`, and `TestRunningClientRefusesOldCopiesOfAllDisks` on real processes.
