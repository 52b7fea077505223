# `node undo` counted a partial log as an original

State: fixed.

- **Found** by a model testing the operator's tools. Node 1 had missed 16 writes, and node 2 had detected its old disk before a mistaken `node bootstrap`. `node undo` with these two succeeded, and all 16 keys had their old values.
- **Cause.** Two of three logs have every commit only if each has all that it acknowledged. `planUndo` counted any log that was not empty.
- **Fix.** A replica reports a partial log if it has lost entries of its own history, or is a learner beside three voters. Such a log does not count.
  The mistaken history's sync record replaces the rollback floor, so the former floor is stored as the rebuild floor. That only keeps the replica out of further quorums.
- **Cost.** Such a shard is undone only with its third original. An old disk that was never detected is [old-disk-and-second-loss](bug-old-disk-and-second-loss.md).
- **Test.** `TestUndoDoesNotCountPartialLogAsOriginal`. No test has the learner.
