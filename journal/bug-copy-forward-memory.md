# Copying a waiting shard's log took 1.6 GiB

State: fixed.

Found by a model testing the storage engine. A restarted node that waited for a peer exceeded its budget of 384 MiB at the first purge of its log.

**Cause.** The Raft loop read all unapplied entries, up to 448 MiB, and wrote them as one frame. Each later start read that segment whole.

**Fix.** The log writer copies the entries from file to file. More than one segment of them goes to a new segment, in frames of 2 MiB. A replay of the first
frame discards the later entries, so that segment becomes live only after its last frame; a crash before then leaves a file that the next start deletes. The format is unchanged.
A replay reads 4 MiB at a time. Skipping large copies was rejected, because the waiting shard would pin the log of all others.

A copy needs twice its size in free space. Except for a purge, it is repeated only after the node has appended as much.

**Cost.** A large copy syncs once per frame, and the node's other log writes wait for it.

**Tests.** `TestRelocationAndItsReplayUseBoundedBuffers`, `TestCrashDuringARelocationLosesNoEntry`.
