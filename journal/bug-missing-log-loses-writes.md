# A replica without log files counted as intact

State: fixed.

Found by a model testing the operator's procedures. After the files of `state/log` were deleted on two nodes while the third lagged, every shard
served the state of its last flush: 30 of 30 acknowledged keys read as absent, and no node logged an error.

**Cause.** `raftlog.Open` took an empty directory for a new log. The replica reset that log to the engine's applied position, and so looked like one that only lags.

**Fix.** If the engine has a state for any shard, a log without segments is corrupt. No crash causes that state, because the first segment is durable before
the first flush. The check precedes the creation of the marker, so a second start cannot hide the loss. The node then rebuilds, or the shard stays down.

**Cost.** A node that lost only its log receives whole snapshots. A last segment that was shortened still looks like an old copy of the disk.

**Test.** `TestShardStaysDownAfterTwoReplicasLostTheirLogs`.
