# `node undo` accepts the placement table of a node that failed after the mistake

State: open after an attempt.

Found by the model that fixed [the undo's use of the originals' table](bug-undo-uses-outdated-table.md), as the remainder of that bug. It needs a file that the manual excludes:
the one in `--placement` comes from a node that failed after the mistake, and the membership has changed since. In the test, the undo of shard 0 reports success, and a removed node is an active member again.
The checks for removed originals and moved shards read the same table, so they too can miss a change. No test shows that.

**Cause.** The nodes with the current table may all be stopped during the undo, so the command has no version to compare the file with.

**Attempt.** `checkTableCurrent` refuses a file that has no mistaken history, or omits a node with a certificate. A removal, drain or rebuild after the file was written leaves neither sign.
Reading the file of every stopped node, or recording the version before the nodes stop, is untried.

**Test.** `TestUndoWithTheTableOfAFailedNodeKeepsALaterRemoval` is expected to fail.
