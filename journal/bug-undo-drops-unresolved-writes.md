# An undo drops unresolved writes of shards that it does not change

State: fixed.

- **Found** by a model testing the operator's tools. All nodes stopped right after the writers, and shard 0 was undone. The last single-key writes to shard 1 were absent, in 2 of 2 runs.
- **Cause.** Their status records were in the mistaken history of shard 0. Shard 1 stores an outcome up to about 1 s after the commit (C7), and had stopped before that. After the undo, it aborted the attempts.
- **Attempt.** Step 1 of the procedure now waits until `status` shows no tentative versions. On real processes, 0 of 3 runs lost writes with that wait, and 1 of 1 without it.
  `node undo` cannot enforce the wait, since those shards may be stopped, and the outcomes are only in directories that are out of service.
  Storing the outcomes when a node gets SIGTERM was not tried. It would cover neither a crash nor replicas that stop together.
- **Fix.** The [removal of `node undo` and G13](remove-undo.md). No command discards the history of a serving shard any more.
- **Test.** `TestUndoKeepsUnresolvedWriteOfAnUnchangedShard` was removed with the command. `TestNodeUndoNamesItsReplacement` checks the refusal.
