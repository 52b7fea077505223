# One slow status shard delays every write of a hot list

State: open after an attempt.

Found by a model testing recent fixes. A list took 1,000 field writes per second under IDs of all shards, and the messages of another node were delayed by up to 40 ms.
The writes with healthy status shards had a median of 100 ms, against 7 ms in release 1217076. None failed.

**Cause.** Since [a field write must change the item's version](bug-version-not-advanced.md), each Prepare waits for the status of every undecided version of its key (C2). One is always on the slow shard.
The lock queue has no part in it. IDs on the list's own shard need no such wait. Undoing that fix would bring back a wrong answer.

**Attempt.** In d8985d6, an agent whose queries to a shard were slow required that shard to announce each commitTs to it before the commit point, and did not wait for those versions.
The median fell to 3 ms, and 8,000 simulated seeds had no violation. But it [stalled reads of healthy shards](bug-announcement-stalls-healthy-reads.md), and was reverted.

**Alternatives.** The list's agent cannot tell a version that is undecided from one whose caller already has a higher commitTs. Unless its clock jumps, or safety depends on clock rates, somebody must wait for a message:
the later write (today), the earlier one's commit point (the attempt), or every report of the earlier one's version. The last would delay no reader, but a retry or `Settle` would then need the list's shard, which may be down.

**Not tried.** Announcing only transactions that write one shard would spare other readers, but not help those that write several. A reader's query could cancel an announcement, at the cost of an attempt.
Moving the clock to each version's maxCommitTs needs no message, but would expire the guards and commit windows of all shards continuously.

**Test.** `TestSlowStatusShardDoesNotDelayOtherWritesOfList`, as an expected failure.
