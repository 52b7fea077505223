# A lightly loaded node does not notice that its log files are deleted

State: open. 0.5.0 has it.

Found by a model reviewing [the fix for a deleted directory](bug-deleted-state-unnoticed.md). The files in `state/log` of a running node were deleted, but not the directory.
At two commits per second, the node reported no failure for the 15 s of each run, and `status --check` passed. A kill of all nodes then lost no write, in three runs.

**Cause.** `pollDirectory` checks only that the directories exist. The log writes to its open segment until it has to rename its size marker.

**Idea.** Let the log check the name of its open segment, in order with its own renames.

**Test.** `TestIdleNodeNoticesDeletedLogFiles` is expected to fail.
