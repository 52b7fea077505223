# A restart during a rebuild deleted the corrupt state of a given-up history

State: fixed.

- **Found** by a model reading [an earlier fix](bug-abandoned-history-deleted.md). A given-up node returns with a corrupt disk, and restarts before it is rebuilt. It then deleted `damaged-N`, which may hold the last copy of the given-up writes.
- **Cause.** The node took the state's history from the placement table with which it had started. After the restart, that was the table of the new history.
- **Fix.** The node stores the history IDs in the state before it renames it. If that file is unreadable, any history but the first retains the state.
- **Cost.** One small file in each damaged state.
- **Test.** `TestRestartDuringARebuildRetainsOnlyTheStateOfAnAbandonedHistory`.
