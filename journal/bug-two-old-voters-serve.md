# Two voters with old disks and old sync records serve old data

State: impossible. The fixes that [a review](impossibility-review.md) listed are built.

Only the case at the end remains. The two voters [stop once they reach a node that has heard of a lost commit](bug-old-disk-and-second-loss.md#second-attempt-gossip-the-commits), as `TestLateKnownCommitStopsTwoOldVoters` shows.
That [also holds](bug-old-disk-and-second-loss.md#third-attempt-more-configurations-more-terms-and-a-safer-file) after a change of their configuration.

A model found it among the manual's limits. Two voters restart without their demoted replica if their [sync records](storage-lost-replicas.md) prove their disks current.
Records in a runtime directory that a node had stopped using still proved a copy of the disk from that time.

The data directory now names the file of its records in `sync-record-path`. A start with another runtime directory, or with none, first deletes that file, if
its checksum is that of this data directory. Deleting a record only removes a proof, so it cannot be unsafe.
`TestFormerRuntimeDirectoriesDoNotProveOldDisksCurrent` returned the old value before. **Cost:** one synced file at the first start with each runtime directory.

A record also proves nothing for a disk that has an entry of a later term, which it can have received only on another machine (`TestDiskWithAnEarlierTermOrGenerationIsNotCurrent`).

The case remains for copies from the instant at which the nodes left records that they cannot reach: they are on another machine, belong to another user, or return with a snapshot of memory.

1. C is down and demoted. A and B stop, and later restart. They must serve.
2. As 1, but meanwhile copies of their disks run on other machines, acknowledge a write, and stop. A and B must not serve.

A and B have the same files, clocks and messages in both. Without another node, the only fix left is to give up execution 1, so that with one node down, a restart of the other two needs an operator.
`TestVotersWithOldDisksAndOldSyncRecordsDoNotServe` is expected to fail.

**Check of the argument.** A model that did not write it found that it holds, with one missing step. Two copies without sync records do not serve by themselves.
So in execution 2, C must return while the copies run, and fail again. A and B see nothing of that either.
Execution 1 has one lost replica and a restart of all remaining nodes, which [must resume](../docs/recovery.md#restarts). Nothing that the copies do can reach the stopped machines, so no fix is left that keeps it.

A further model confirmed the two executions, given the promise that two voters resume without an operator. They do not cover the variant with snapshots of memory.
