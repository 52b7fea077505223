# Review of the arguments that a bug cannot be fixed

Such an argument needs two executions that no node can tell apart, and that require different answers. Every part that can be told apart must be fixed first.
A model that wrote none of the arguments checked them at 1b4ec78. It read them, and ran the tests of all 16 known issues, which fail as expected.

Each argument holds for some case. **For eight of the eleven, that case was smaller than the known issue, and a fix was left to try.** The table and the list include the attempts since then. The safety of an unbuilt fix is unproven.

| Bug | The argument holds for | Left to try |
|---|---|---|
| [old-disk-and-second-loss](bug-old-disk-and-second-loss.md) | An image of the disk, if no sync record and no other node survives | Nothing found; 4 is built |
| [memory-snapshot-skips-recovery](bug-memory-snapshot-skips-recovery.md) | An unannounced restore whose clock has advanced by less than 6 s | Nothing found; 2 lists the signals of hypervisors |
| [two-old-voters-serve](bug-two-old-voters-serve.md) | Two voters that reach no node that ran meanwhile | Nothing found; 4 is built |
| [former-replicas-serve](bug-former-replicas-serve.md) | Images of the disks; also copies, since directories may be moved with `cp` | Nothing found |
| [cluster-copy-accepted](bug-cluster-copy-accepted.md) | Images of the disks; also copies, since directories may be moved with `cp` | Nothing found |
| [outside-store-rollback-undetected](bug-outside-store-rollback-undetected.md) | Two primaries, since one agent must suffice; a loss that only a lone agent knew of | Nothing found; 6 was built, and [four further attempts](bug-outside-store-rollback-undetected.md#attempts-that-were-not-kept) were not kept |
| [two-intact-replicas-wait](bug-two-intact-replicas-wait.md) | Its second and third cases; its first only after a crash | Nothing found; 5 failed |
| [key-blocked-by-status-shard](bug-key-blocked-by-status-shard.md) | An outcome that no reachable process has learned | The part of 7 that concerns writers |
| [given-up-node-keeps-serving](bug-given-up-node-keeps-serving.md) | Two given-up nodes, or one and a survivor's old image | Nothing found |
| [page-blocked-by-other-field](bug-page-blocked-by-other-field.md) | The whole issue: the version differs between the two outcomes | Nothing of its own |
| [any-import-expires-undecided-ids](bug-any-import-expires-undecided-ids.md) | The whole issue, unless the operator must state the file's origin. Release 1217076 did not have it. | Nothing found |

[retry-after-import-without-horizon](bug-retry-after-import-without-horizon.md) claims no impossibility. Its entry shows that every complete fix delays imports or live applications.

## Fixes left to try

1. **Record a commit before it is acknowledged.** [Built and kept](bug-sync-record-proves-loss-but-shard-serves.md).
2. **Recover after a long pause.** [Built and kept](bug-memory-snapshot-skips-recovery.md). Its entry also shows why no signal of a hypervisor ends the bug.
3. **Recognize copied files.** [Built and kept](bug-old-disk-and-second-loss.md) for a shard that has also lost a disk. Copies alone must serve, since directories may be moved with `cp`.
4. **Ask the other nodes.** In a larger cluster, every node has a gossiped copy of the shard's resolvedTs. [A prototype](bug-old-disk-and-second-loss.md#attempt-ask-the-other-nodes) detected old disks, but defeated `accept-loss`.
   A version with history IDs was [built and kept](bug-old-disk-and-second-loss.md#second-attempt-gossip-the-commits). It misses the last seconds.
   It now [compares across configurations and terms](bug-old-disk-and-second-loss.md#third-attempt-more-configurations-more-terms-and-a-safer-file), and saves its file atomically.
5. **Let the running voter confirm a restart.** [A prototype](bug-two-intact-replicas-wait.md) lost an acknowledged write.
6. **Send the count of batches to the other candidates.** [Built and kept](bug-outside-store-rollback-undetected.md#counts-at-the-other-candidates). The receivers [save and relay them](bug-outside-store-rollback-undetected.md#saved-counts-at-the-other-candidates).
7. **Keep an outcome until it is not needed.** [Built and kept](bug-key-blocked-by-status-shard.md#retention-of-outcomes) for the shards.
   A running writer still repeats its Resolve only when a request of its own is blocked.
