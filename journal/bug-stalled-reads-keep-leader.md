# A leader whose disk reads stalled kept its shards

State: fixed.

Found by a model testing the storage engine. With 20 s per read on one node, a third of all reads timed out for as long as the fault lasted.

**Cause.** Only log writes and applies counted as a stall, and a leader applies its own proposals without reads.

**Fix.** [Every read of a file is watched](bug-hung-disk-reported-ok.md): those of loads, scans, snapshots and the log. After half of the request timeout the node hands over its shards, and after two it is out of service.

**Cost.** A node that reads nothing cannot know that the fault persists. It asks to lead again 11 s after its last stalled read, and some reads then time out again.

**Test.** `TestLeaderWhoseReadsStallHandsOver`.
