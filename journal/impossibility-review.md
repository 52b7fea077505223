# Review of the arguments that a bug cannot be fixed

Such an argument needs two executions that no node can tell apart, and that require different answers. Every part that can be told apart must be fixed first.
A model that wrote none of the arguments checked them at 1b4ec78. It read them, and ran the tests of all 16 known issues, which fail as expected.

Each argument holds for some case. **For eight of the eleven, that case is smaller than the known issue, and a fix is left to try.** None of those fixes was built, so their safety is unproven.

| Bug | The argument holds for | Left to try |
|---|---|---|
| [old-disk-and-second-loss](bug-old-disk-and-second-loss.md) | An image of the disk, if no sync record and no other node survives | 1, 3, 4 |
| [memory-snapshot-skips-recovery](bug-memory-snapshot-skips-recovery.md) | An unannounced restore whose clock has advanced by less than 6 s | 2, 4 |
| [two-old-voters-serve](bug-two-old-voters-serve.md) | Two voters that reach no node that ran meanwhile | 4 |
| [former-replicas-serve](bug-former-replicas-serve.md) | Images of the disks | 3 |
| [cluster-copy-accepted](bug-cluster-copy-accepted.md) | Images of the disks | 3 |
| [outside-store-rollback-undetected](bug-outside-store-rollback-undetected.md) | Two primaries, since one agent must suffice; a loss that only a lone agent knew of | 6 |
| [two-intact-replicas-wait](bug-two-intact-replicas-wait.md) | Its second and third cases; its first only after a crash | 5 |
| [key-blocked-by-status-shard](bug-key-blocked-by-status-shard.md) | An outcome that no reachable process has learned | 7 |
| [given-up-node-keeps-serving](bug-given-up-node-keeps-serving.md) | Two given-up nodes | Nothing found |
| [page-blocked-by-other-field](bug-page-blocked-by-other-field.md) | The whole issue: the version differs between the two outcomes | Nothing of its own |
| [any-import-expires-undecided-ids](bug-any-import-expires-undecided-ids.md) | The whole issue, unless the operator must state the file's origin. Release 1217076 did not have it. | Nothing found |

[retry-after-import-without-horizon](bug-retry-after-import-without-horizon.md) claims no impossibility. Its entry shows that every complete fix delays imports or live applications.

## Fixes left to try

1. **Record a commit before it is acknowledged.** A sync record gets its commit index only with the next log sync, but the leader knows that index before it replies.
   `TestOneSyncRecordRevealsACommitThatAllDisksLack` with one write in place of two serves the old value, although the leader's record has survived.
   The cost is one more write to memory per batch of replies. A follower can record a commit only once it has heard of it.
2. **Recover after a long pause.** The argument needs a paused process to serve with a replica that has been cut off for at least as long. From 6 s on,
   the [guarantees](../docs/guarantees.md#fault-tolerance-of-the-bundled-store) let that shard wait. A restore that advances the clock looks like a pause as long as the snapshot is old.
   So a process whose ticks are more than `DemotionTimeout` apart can recover as after a restart. The cost is another way into two-intact-replicas-wait.
   The kernel's log line about a new VM generation is a second unused signal.
3. **Recognize copied files.** The arguments assume equal disks. That is true of an image, but `cp`, `rsync` and `tar` give a file another inode or change time,
   as the [bootstrap permit](bug-second-bootstrap-without-records.md) already uses. A copied replica without a sync record could count as empty until it has caught up.
   The cost is an `accept-loss` after two current directories of a shard were moved in that way at once.
4. **Ask the other nodes.** The arguments consider only the three replicas. In a larger cluster, every node has a gossiped copy of the shard's epoch and resolvedTs.
   A shard record of the same history that is behind such a copy has gone back. Gossip would need the history ID, and would miss the last seconds.
5. **Let the running voter confirm a restart.** In the first case, the second execution needs C to have missed B's last acknowledgments. At an orderly shutdown, B can send C
   its final term and position. No later process of B can vote without C's report, so C then knows that B's disk is current.
   The failed attempt is also incomplete: in its test, C has admitted a later process of B than the record's. A record that names its process would be refused there.
6. **Send the count of batches to the other candidates.** A loss of one agent's last writes goes unnoticed while that agent is down, even if it has its file.
   It could tell the candidates that it reaches before it replies, at the cost of a round trip. It [no longer replies](bug-outside-store-rollback-undetected.md#a-further-attempt) when the sync of its file stalls or begins to fail.
7. **Keep an outcome until it is not needed.** A shard forgets it after 30 s, so a key whose nodes were down for longer stays blocked. The shard could keep it, within its
   limit on their number, until the other shards' resolvedTs has passed it. A running writer repeats its Resolve only when a request of its own is blocked.

## Cases that no test shows

- One given-up node that keeps running suffices for a stale answer, if a survivor reboots with an old disk. `TestOldCopyDoesNotRejoinAnAbandonedHistory` serves the old value once B loses its sync records.
- `TestNodeFromAMemorySnapshotDoesNotLoseAWrite` starts Raft on an old disk, with no gap in the clock. It would still fail after fix 2.
- The test of outside-store-rollback-undetected has only the two primaries, and that of two-intact-replicas-wait only the third case.
