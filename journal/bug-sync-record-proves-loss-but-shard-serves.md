# A shard served old data although one sync record could prove the loss

State: fixed.

- **Found** by a model testing recovery. Node 3 is down, and nodes 1 and 2 commit. Node 1 reboots with an old disk, and node 2 restarts with an empty one and its records. With node 3, they served the old values.
- **Cause.** A record had only the end of the log. One lost voter is no majority, so its missing entries counted as uncommitted.
- **Fix.** A record also has the commit index, and no replica joins unless a voter's log reaches it. After one lost disk, one always does. The shard resumes by itself when a current disk returns.
- **Cost.** 8 bytes per record.
- **Limits.** A record precedes the commit of its own entries, so the loss of only those is still [undetected](bug-old-disk-and-second-loss.md). A reboot of node 2 erases the index.
- **Tests.** `TestOneSyncRecordRevealsACommitThatAllDisksLack`, `TestStaleGroupWithSyncRecordsDoesNotServe`.
