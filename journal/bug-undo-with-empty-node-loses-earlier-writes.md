# An undo with an empty node lost writes from before the mistake

State: fixed.

- **Found** by a model testing recovery. Node 1 had missed 16 writes, and node 2 started empty, as the manual advised. `node undo` succeeded, and all 16 keys had their old values.
- **Cause.** `planUndo` counted the empty node as the second of the two required nodes, though it adds no log.
- **Fix.** Only replicas with a log count. A shard with fewer than two is omitted. The advice is removed.
- **Cost.** `node undo` cannot return a shard to a single original.
- **Test.** `TestUndoDoesNotCountEmptyNodeAsOriginal`.
