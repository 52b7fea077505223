# `wait-stoppable` permitted a stop that took a shard down

State: fixed.

Found by a model testing membership. The link between two followers was cut, and their leader was allowed to stop.

**Cause.** The command used only the leader's view. Followers exchange no messages, so nothing showed the cut.

**Fix.** Each node asks its Raft peers for a frame when the command queries it. Both voters that stay must have received one from the other since then.

**Cost.** 50 ms per attempt, or 1 s while a peer is silent, and one timestamp per batch of frames from a storage node.

**Test.** `TestLeaderIsNotStoppableWhileItsFollowersAreDisconnected`, for both directions.
