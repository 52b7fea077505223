# One slow link stalled the reads of a healthy shard

State: fixed.

Found by a model testing an [attempted fix](bug-slow-status-shard-delays-list.md). With a delay of 300 ms between two nodes, reads of one shard had a median of about 700 ms, against 7 ms in release 1217076.

**Cause.** A commit counted as in flight while its timestamp was announced to another shard, and readers wait for that (R2).

**Fix.** d8985d6 is reverted. The cost is that the older bug, which delays only writes, is open again.

**Test.** `TestSlowShardDoesNotDelayReadsOfStatusShard`.
