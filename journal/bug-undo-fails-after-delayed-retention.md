# A table that an original disk had cached defeated the undo

State: fixed.

- **Found** by a model testing recovery. An original disk returned after a mistaken bootstrap, and had no space for `retained-1`. After the undo, all three nodes gave up their data.
- **Cause.** The node had cached the mistaken history's table on the original disk, and spread it after the undo.
- **Fix.** [A table no longer deletes a replica of an earlier history](bug-undo-fails-beside-unaffected-nodes.md). `status` names the `accept-loss` that ends the undo.
- **Rejected.** Not caching the table until the copy exists. The cache is what fences the given-up replicas after a restart behind a partition.
- **Test.** `TestAcceptLossUndoesABootstrapThatATableStates`.
