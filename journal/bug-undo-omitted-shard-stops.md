# A listed shard that `node undo` omitted stopped

State: fixed.

- **Found** by a model testing the operator's tools. One of three given-up nodes had run on a copy before the mistake. The undo omitted two shards and exited with 0, and they stayed down, in 2 of 2 runs.
- **Cause.** Two replicas of each were in the directories that the undo takes out of service. `checkUnlistedShards` exempted every listed shard, also those without a plan.
- **Fix.** It exempts only the shards that get a new history. For an omitted one, it refuses with the reason of the omission.
- **Cost.** Such an undo needs `--trust-copies`, or a drain of all given-up nodes but one.
- **Test.** `TestUndoRefusesToStopAShardThatItOmits`. On real processes, shards stopped in 1 of 1 runs before the fix, and 2 of 2 runs were refused after it.
