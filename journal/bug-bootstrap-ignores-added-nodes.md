# `node bootstrap` started shards empty that an added node held

State: fixed.

- **Found** by a model testing recovery. The three initial nodes were erased while a fourth ran. The command started 12 shards instead of 3.
- **Cause.** A connecting node did not state its table version, so the erased nodes and the command knew only the initial table for up to 45 s.
- **Fix.** The handshake has the version. A node that has heard of a newer table requests it, and starts no empty shard until it has it. The command skips a shard of which any node has data,
  and waits until every node has run for 5 s, so that added nodes have connected.
- **Cost.** If the only node with that table fails before it has sent it, the others wait for it, or for their own restart.
- **Limit.** Erased initial nodes cannot know of an added node that is down. [Its certificate now stops the command](bug-bootstrap-deletes-added-nodes.md).
- **Test.** `TestAddedNodePreventsABootstrapOfItsShards`.
