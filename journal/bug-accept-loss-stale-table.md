# `accept-loss` replaced shards that had moved away

State: fixed.

- **Found** by a model testing history IDs and the bootstrap permit. One initial node ran on an old copy, two were empty, and three added nodes were down. `accept-loss 2 3` resumed all shards from the copy, and the added nodes deleted current replicas.
- **Cause.** The command trusted the newest table among the running nodes.
- **Fix.** Without a controller, it has [the checks of `node bootstrap`](bug-bootstrap-deletes-added-nodes.md), and gives up two replicas only if every node that is down is named or marked dead.
  If no certificate reveals the added nodes, they exit or [keep a copy](bug-abandoned-history-deleted.md).
- **Cost.** Up to 5 s of waiting, and the operator may have to name more nodes.
- **Test.** `TestAcceptLossWithoutAControllerWaitsForOtherNodes`.
