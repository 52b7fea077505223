# `node undo` counted a recognized copy as an original

State: fixed.

- **Found** by a model testing the operator's tools. Node 1 had missed 30 writes, and node 2 had started on an old `cp -a` copy before a mistaken `accept-loss`. `node undo` with these two lost all 30, in 4 of 4 runs.
- **Cause.** [Partial logs](bug-undo-counts-partial-log.md) covered only one of the three detectors of an old disk.
- **Fix.** A copy that its node had recognized before its present start counts only beside both other originals. Logs that all lack a known commit do not count either. The command now refuses, and no write is lost, in 3 of 3 runs.
- **Cost.** A current copy on which a node has already run looks the same, so the operator must name it in `--trust-copies`. A copy that is first started for the undo counts, since the procedure asks for the original there.
- **Tests.** `TestUndoCountsAnEarlierCopyOnlyIfItIsTrusted` and those in `internal/cluster/admin/originals_test.go`.
