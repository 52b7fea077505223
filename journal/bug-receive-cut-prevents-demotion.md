# A node that received nothing was never demoted

State: fixed.

Found by a model testing the bundled store of 0.5.0, on three processes with a one-way cut.

**Effect.** Node 1 sends, but receives nothing. After 20 s, an orderly restart of node 3 stopped all shards until the cut ended, since node 1 was still a voter and could answer no request.

**Cause.** Any frame of a node postponed its demotion, and so did each of its pre-votes that a follower forwarded.

**Fix.** A frame counts only if it confirms a new frame of its recipient. A follower forwards a pre-vote only if the candidate has done so within 2 s. A voter that still hears the other follower thus keeps its vote.
Frames of 0.4.0 have the same numbers. The rule changes only when a demotion starts, which is safe at any time, and costs one comparison per frame.

**Tests.** `TestNodeThatReceivesNothingIsDemoted` and `TestNodeThatReceivesOnlyFromTheOtherFollowerKeepsItsVote`, with the mutations `demotion.oneWay*`.
