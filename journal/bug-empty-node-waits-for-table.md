# An empty initial node ignored its connected peers

State: fixed.

Found by a model testing membership. An initial node restarted with an empty directory while its only running peer was an added node. Its shards were down for 9 to 33 s.

**Cause.** Its table of version 1 had no entry for that peer, and it learned of a newer one only at the peer's next poll.

**Fix.** [The handshake states the table's version](bug-bootstrap-ignores-added-nodes.md), and the node with the older one requests the table at once. The outage was then 2 s in both of two runs.

**Test.** `TestPeerWithAnOlderTableDoesNotRefuseAMovedNode` requires the announcement on the accepting side.
