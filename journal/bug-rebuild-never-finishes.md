# A rebuild on a busy leader started again after each installation

State: fixed.

Found by a model testing replication, with 30 MiB/s of writes and a rebuild rate of 3 MiB/s.

**Cause.** The follower was offered the changed keys in place of the log. Raft does not know of such a transfer. When the log was truncated before its
end, Raft asked for a snapshot, which canceled it.

**Fix.** During that transfer the leader keeps the log from the follower's position, within the usual limit. If Raft asks for a snapshot nevertheless, the transfer continues and serves as that snapshot.

**Test.** `TestOptionalTransferIsNotRestartedByTheTruncationOfTheLog`.
