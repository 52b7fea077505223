# `node undo` of all nodes reverted a drain or removal

State: fixed.

- **Found** by a model testing the storage fixes. A mistaken `node bootstrap` gave up all four nodes, and node 4 was then drained or removed.
  All four started on their originals, and `node undo` without `--placement` exited with 0. Node 4 was active again. No data was lost.
- **Cause.** The command skipped the [check of the table](bug-undo-accepts-outdated-file.md) whenever every node ran. But the current table was only in the directories that had been moved aside.
- **Fix.** It skips the check only if a running node is not among the originals. Otherwise it needs the file of each holder of shard 0, or `ID=lost`. The change only adds a refusal before any history starts.
- **Cost.** An undo of all nodes needs `--placement`. So does the export of their data, with `ID=lost`.
- **Limit.** While all nodes run, the command trusts that an unnamed one has the current table. The export of given-up data relies on that, since its other nodes are empty.
- **Tests.** `TestUndoOfAllNodesRequiresTheTableOfEachHolderOfShardZero` and the mutation `undo.allOriginals`.
  `TestUndoneHistoryDoesNotReplaceCurrentReplicas` made such a call. It now expects the refusal and passes `lost`, with the same later assertions.
