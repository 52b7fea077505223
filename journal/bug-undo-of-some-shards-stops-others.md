# `node undo` of some changed shards stopped the others

State: fixed.

- **Found** by a model testing the operator's tools. After a mistaken `accept-loss 1 2` had changed six shards, `node undo --shards 0,3,5` exited with 0.
  Shards 1, 2 and 4 then stayed down, and `status` advised another `accept-loss`. That happened in 3 of 3 runs with a partial list.
- **Cause.** The undo takes the given-up nodes' current directories out of service. `checkMovedShards` counted their original logs of an earlier history as usable replicas, but the table fences those.
- **Fix.** `checkUnlistedShards` refuses, and names each shard outside `--shards` of which two holders among the originals have logs of an earlier history than the table's.
  It runs before the command sends the table or forces a configuration. It ignores shards that are already undone. It first missed [omitted](bug-undo-omitted-shard-stops.md) and [superseded](bug-undo-unlisted-check-bypassed.md) shards.
- **Cost.** Such shards can no longer be undone one by one. The check relies on the table, so it misses a history that the table does not record.
- **Tests.** `TestUndoRefusesToStopAChangedShardThatIsNotListed` and the mutation `undo.unlistedShards`. On real processes, one run each: the partial list stopped 3 of 6 shards before the fix, and is now refused.
  The full list still works on three nodes, and on six with no membership change, an addition and a drain.
  `TestUndoCountsAnEarlierCopyOnlyIfItIsTrusted` undid single shards, which is now refused. It now lists all, and its first case became `TestUndoCountsANewCopy`.
  It no longer covers a restart of the copy after an undo of another shard.
