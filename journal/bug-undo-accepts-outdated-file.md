# `node undo` accepted the placement table of a node that failed after the mistake

State: fixed.

Found by the model that fixed [the undo's use of the originals' table](bug-undo-uses-outdated-table.md). The file in `--placement` came from a node that failed after the mistake, and another node was removed later.
The undo of shard 0 reported success, and the removed node was an active member again.

**Cause.** The nodes with the current table may all be stopped during the undo, so the command had no version to compare its one file with.

**Fix.** `--placement ID=FILE` is repeatable, and the command uses the newest table. It refuses until it has the table of each node that holds shard 0 in that one.
A node that runs on its current directory needs no file. A given-up node's file counts only if it has a mistaken history, since it could otherwise be from the original directory.

**Argument.** The successor of a table is stored by a leader of shard 0, which holds that shard in the table, and then caches the successor. So if no holder has a newer table, none was cached by its author.
The cache is written in the background, so a change from the instant at which all holders stop can be missing.

**Cost.** Three files instead of one, or more during a move of shard 0. The mistaken directories may be gone, so `ID=lost` gives up a node's table, as `accept-loss` gives up its log. The command trusts the IDs, which the files do not state.

| Five processes, three runs each | Result |
|---|---|
| Before | The removed node is active |
| After | The failed node's file is refused. With the holders' files the node stays removed, also in one run with two of them `lost`. |

A related lead did not show: an `accept-loss` before or after the undo of a bootstrap kept all 30 original values, in six runs on three processes with and without reboots.

**Tests.** `TestUndoWithTheTableOfAFailedNodeKeepsALaterRemoval`, `TestUndoRequiresTheTableOfEachHolderOfShardZeroUnlessItIsLost` and the mutation `undo.holderTables`.
The other tests of the undo now pass the nodes' tables instead of the admin client's, with the same assertions.
