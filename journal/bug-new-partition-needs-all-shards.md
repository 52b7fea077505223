# A new consumer of a healthy partition waits for every shard

State: open.

Found by a model while it let [a partition continue](bug-healthy-partition-cannot-resume.md) beside a silent shard. A consumer without a cursor, with one within a snapshot, or with one of release 0.5.0 gets only `ErrFeedDelayed` until all shards have answered once. That is as in release 0.5.0.

**Why it stays.** A cursor has a hash of the history IDs of all shards, since an accepted loss on any status shard can remove a transaction that the consumer has received.
A cursor without it would stay valid across an accepted loss on the silent shard, which is the likeliest one to have it. Release 0.5.0 would also report it as expired during an upgrade. Waiting is the lesser fault.
Within a snapshot, the cursor's key takes the place of the partition's own hash.

**Test.** `TestNewPartitionStartsWhileAnotherShardIsSilent`, which is expected to fail.
