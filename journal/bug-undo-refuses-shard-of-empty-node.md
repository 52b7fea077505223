# The undo refused all shards if one had only an empty node

State: fixed.

- **Found** by a model testing recovery with five nodes. One shard's only given-up node was empty, and `node undo` refused the whole list.
- **Cause.** `planUndo` omitted a shard with one running node only if that had data.
- **Fix.** It omits every shard with [fewer than two originals](bug-undo-with-empty-node-loses-earlier-writes.md). The command still refuses if no shard is left, and states this reason.
- **Test.** `TestUndoDoesNotCountEmptyNodeAsOriginal`.
