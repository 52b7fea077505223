# Beside a running node, `node undo` stopped an unlisted shard

State: fixed.

- **Found** by a model testing [the refusal of partial lists](bug-undo-of-some-shards-stops-others.md). With the unaffected nodes running, an undo of one of two changed shards exited with 0, and the other stayed down, in 2 of 2 runs.
- **Cause.** The originals got the current table from those nodes. A superseded replica reports the table's generation, so its log did not count as one of an earlier history.
- **Fix.** The check uses the term of the log's last entry. A generation exempts a replica only if it is of a later history than the table's.
- **Cost.** None beyond the refusal.
- **Test.** `TestUndoRefusesToStopASupersededShardThatIsNotListed`. On real processes, the shard stopped in 1 of 1 runs before the fix, and 2 of 2 runs were refused after it.
