# Entries on a slow link caused an election

State: fixed.

Found by a model reading the manual's limits. On simulated links of 4 MiB/s, five writes of almost 4 MiB each caused four or five elections, as one entry or as eight.
It cost availability only. It was not run on real processes, because the test machine's kernel lacks `netem`.

**Cause.** Heartbeats waited in one connection behind up to 4 MiB of entries per shard. Only larger entries travelled in fragments with their own window.

**First attempt.** Fragmenting entries from 1 MiB on, and ending frames at 256 KiB, removed the elections with one shard. With six shards, an idle shard still went
from term 1 to 11 under the eight entries, in 3 of 3 runs. It would also send every value of 1 MiB through a window of 256 KiB, so it was not kept.

**Fix.** `replication.SendWindow` limits the unacknowledged appends of all shards to one peer to what the link delivers in 200 ms plus its shortest round trip, and at least 256 KiB.
The others wait in the sender, where heartbeats pass them. An entry above 1 MiB travels in fragments if it exceeds the window. A fast link reaches a window of many MiB in two round trips.

The frame numbers already acknowledge the bytes, so no format changes. A receiver now sends a frame after 128 KiB, so that a slow disk does not close the window.

| Option | Result |
|---|---|
| The rate is a frame's bytes in flight, divided by its own delay | Wrong: a heartbeat that followed a nearly delivered MiB measured three times the link's rate, and the shards elected again. The interval now starts at the previous acknowledgment. |
| A second connection for heartbeats | Not built. Its frames would overtake those with appends, which [lose their appends](reordered-replication.md) after 250 ms. It would not help where the queue is in the network. |

**Safety.** To Raft, a waiting append is a delayed message, and an expired one is lost. Two rules depend on the time of a frame:

- No message that was made for one process of a peer may reach the next, so a restart of the peer empties the window.
- A purge drops appends to an empty log by the timestamp of their frame, so those never wait.

[Four further causes](bug-idle-follower-times-out-early.md) were found later.

**Limit.** One append of up to 1 MiB, or four fragments, can still be ahead of a heartbeat. A link below about 3 MiB/s can therefore cause an election, and so can one that has just become far slower.

**Tests.** `TestQueuedEntriesOnASlowLinkCauseNoElection`, which was expected to fail, `TestQueuedEntriesOfSeveralShardsCauseNoElection`, `TestWaitingAppendsDoNotReachARestartedPeer`,
`TestHalfAWindowIsAcknowledgedBeforeItsSync` and `TestSendWindowFollowsTheLinkAndKeepsTheOrder`, with three mutations.
