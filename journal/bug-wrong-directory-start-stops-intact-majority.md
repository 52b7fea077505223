# One start without the data volume made the intact volume wait

State: fixed. It was a regression of the disk IDs and durable records, and in no release.

Found by a model testing the fixes of the bundled store, on real processes with `--assume-no-disk-rollback`.

**Effect.** Node 1 is dead. Node 2 starts on an empty directory, waits, and restarts on its volume. The two intact nodes then waited for node 1; 0.5.0 served in 1.1 s.

**Cause.** The empty directory [claimed a disk ID](bug-unmounted-volume-loses-write.md) in its first request, and its first metadata write replaced the volume's [durable record](bug-damaged-log-tail-loses-write.md). It had acknowledged nothing.

## Fix

| Clause | Mutation |
|---|---|
| A replica outside Raft claims an ID only when its reports would let it join. | `claim.whileWaiting` |
| It then discards them, and joins only with reports that confirm the claim. | `claim.beforeJoin` |
| An unverified replica leaves the durable record alone. | `durable.passiveWrite` |
| That ends with the write by which it enters Raft, or stores a peer's claim. | `durable.joinedWrite`, `durable.confirmedClaim` |

**Safety.** The claim still precedes the replica's first vote and acknowledgment. A peer relies on a disk only for those, and for a confirmed claim. Each follows a write that updates or deletes the record,
so a record that exists still covers all acknowledgments of the machine. Outside Raft, a log gains neither entries nor a term, so it cannot come to reach a record whose entries or votes it lacks.

**Limit.** If all voters answer, the wrong directory is rebuilt, and the volume is then an old disk.

**Cost.** One more round of reports before a replica that is not intact joins, which is about a tick.

**Tests.** `TestStartThatWaitsInAWrongDirectoryKeepsTheVolumeIntact` and `TestWrongDirectoryReplacesTheRecordBeforeItAcknowledges`.
