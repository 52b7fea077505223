# A shard served old data although one sync record could prove the loss

State: fixed.

- **Found** by a model testing recovery. Node 3 is down, and nodes 1 and 2 commit. Node 1 reboots with an old disk, and node 2 restarts with an empty one and its records. With node 3, they served the old values.
- **Cause.** A record had only the end of the log. One lost voter is no majority, so its missing entries counted as uncommitted.
- **Fix.** A record also has the commit index, and no replica joins unless a voter's log reaches it. After one lost disk, one always does. The shard resumes by itself when a current disk returns.
  A review found that the index arrived only with the next log write. A replica now records it before it applies the entries, and so before any reply.
- **Cost.** 8 bytes per record, and one more `pwrite` to memory for each run of a partition that commits.
- **Limits.** A follower records a commit only once it has heard of it, so until then its loss is [undetected](bug-old-disk-and-second-loss.md). A reboot of node 2 erases the index.
- **Tests.** `TestOneSyncRecordRevealsACommitThatAllDisksLack`, `TestStaleGroupWithSyncRecordsDoesNotServe`.
