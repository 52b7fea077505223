# A move waited for a full node, although others had room

State: fixed.

Found by a model reading the planner, and shown in its model: an addition, a drain, a replacement and the rebuild of a dead node never finished.

**Cause.** The controller did not learn that a target refuses its snapshot.

**Fix.** A node reports each shard that it has refused, until it has the space, restarts, or has had no offer for an hour. The planner undoes or redirects that move.
It gives the node no replica for the sake of balance or zones, and prefers other nodes for evacuations.

**Cost.** Not measured. Replica counts and zones can stay uneven meanwhile, and a replacement without space does not get all replicas of its predecessor.
A replica that is rebuilt on its own node has no move, and still waits for space or for a drain.

**Test.** `TestChangeFinishesBesideANodeWithoutDiskSpace`.
