# The undo of a mistaken bootstrap failed if any node was unaffected

State: fixed.

- **Found** by a model testing recovery. Three of six nodes got a mistaken `node bootstrap`. Their original disks returned, and were given up again, with no step to serve them.
- **Cause.** The other nodes' placement table had the mistaken history. A replica was deleted as soon as it learned of that, although no node had that history's data any more.
- **Fix.** A configuration of a later history only fences a replica with a log (`superseded.go`). The replica is replaced once a notice states that its sender has that history's data.
  Otherwise `status` names `accept-loss`, which starts a third history from the most recent log. Its ID exceeds the mistaken one, so tables and clients accept it, and unaffected nodes keep running.
- **Argument.** A fenced replica steps down, and accepts no Raft message or report, which to Raft is a partition. It sends no report, so no recovery counts its log.
  When the fence ends, the [rules for histories](bug-accept-loss-original-disk.md) apply unchanged, as after a delayed notice.
- **Rejected.** Deleting the history from the tables needs all nodes stopped, and an edit of shard 0. A start option would be forgotten exactly when the disk returns by itself.
- **Cost.** One field in a notice. A given-up replica keeps its space while no replica of the later history is reachable. After a mistaken `accept-loss`, the surviving replica's node must be emptied.
- **Tests.** `TestForcedConfigurationUndoesAHistoryWithoutData`, `TestSupersededLeaderStopsServingAndKeepsItsLog`, `TestAcceptLossUndoesABootstrapThatATableStates`.
