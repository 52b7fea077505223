# A cursor became valid again after all disks had returned to a copy

State: fixed.

Found by a model testing from the public documents. A cursor from 15 s after the copy was refused just after the rollback, but accepted 25 s later. The consumer kept a lost transaction and skipped a new one.

**Cause.** The only evidence was that the cursor was ahead of all clocks, which soon pass it.

**Options.** Looking up the last delivered commit, as backups do, misses the cursor of an idle feed or of a snapshot, and fails once that commit is trimmed. A new cursor format would be refused by coordinators of 0.5.0 during an upgrade.

**Fix (F13).** A cursor names a *witness*: an agent of the partition's first shard whose stored ceiling had reached its timestamp. A shard with a feed keeps its last 32 owners, each with its final ceiling.
The cursor has expired if that list begins below its timestamp, and the witness is neither the current owner nor listed with a ceiling at or above it.

No valid cursor expires: ceilings rise, so if its witness has left the list, the first entry is at or above its timestamp. An agent of 0.5.0 drops the whole list, which has the same effect.
The witness takes the unused place of the snapshot's key, so 0.5.0 accepts the new cursors. That release copies those bytes to its later cursors, so they have a checksum of the position.

A review found that a consumer which ran through the rollback never checked its witness. It now does at each change of that shard's owner, with one more request (`TestRunningConsumerDetectsARollback`).

**Cost.** A cursor has 63 characters instead of 48, and the shard record up to 640 more bytes. Two consumers can get different cursors for one transaction.
`TestFeedIsFollowedAcrossALeaderChange` compared those. It now compares the transactions, and continues from both cursors.

**Limits.** [Some cursors](bug-feed-cursor-outlasts-its-witness.md) still survive.

**Tests.** `TestCursorOfAnAbandonedHistoryExpires`, `TestParseCursorIgnoresTheWitnessOfAnotherPosition`, and the simulation, where no other cursor may expire.
