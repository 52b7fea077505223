# A coordinator in a cut-off zone refuses a new service token as invalid

State: fixed.

0.5.0 has it.

Found by a model testing service credentials. One node and one coordinator were cut off from the other nodes, and `credential add` then succeeded. That coordinator stayed ready, and answered `unauthenticated`.
The TypeScript client then tries no other, so 7 and 10 of 20 reads failed. With a credential from before the cut, none did.

**Cause.** A node that has once compared its table confirms it until it hears of a newer one, however long it is isolated (`membership.isCurrent`).

**Fix.** A node that has had no Raft frame for 2 s confirms no table, and calls no credential revoked. Only the other replicas of its shards send those frames, and they are in other zones. The time affects only the kind of the error: the request is never served.

**Cost.** While a node is alone, a wrong token gets `unavailable` there. A cut-off side that holds two replicas of a shard, as with five replicas in three zones, [still confirms its table](bug-cut-pair-refuses-service-token.md).

**Tests.** `TestNodeWithoutReplicaPeersConfirmsNoTable` failed without the fix. On real processes: `TestReproduction/connectors/cut-zone-refuses-service-token`.
