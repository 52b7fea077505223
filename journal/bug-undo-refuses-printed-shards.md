# The undo refused the shards that accept-loss had printed

State: fixed.

- **Found** by a model testing recovery with five nodes. `accept-loss 1 2` also changed two shards that had only waited for node 1. `node undo` then refused the whole list, and named no remedy.
- **Cause.** A new history needs two running nodes of its shard, but the procedure starts only the given-up ones.
- **Fix.** The command omits and names each shard with one running node, and undoes the others. If none is left, it refuses.
  It does not select a stopped second voter by itself: the log of one node may lack commits from before the mistake, which the two survivors hold.
- **Cost.** An omitted shard keeps the history that `accept-loss` started.
- **Test.** `TestUndoOmitsShardsWithOneRunningNode`.
