# A leader whose disk reads stalled kept its shards

State: fixed.

Found by a model testing the storage engine. With 20 s per read on one node, a third of all reads timed out for as long as the fault lasted.

**Cause.** Only log writes and applies counted as a stall, and a leader applies its own proposals without reads.

**Fix.** [Every read of a file is watched](bug-hung-disk-reported-ok.md): those of loads, scans, snapshots and the log. After half of the request timeout the node hands over its shards, and after two it is out of service.

**Cost.** After a stalled read, the node reads one random block and its index per tick, until none has stalled for 10 s (not measured). Without those probes it asked to lead again after 11 s,
and reads timed out again, as a model reviewing this entry noted. A fault that affects only a few blocks can escape the probes.

**Test.** `TestLeaderWhoseReadsStallHandsOver`, `TestNodeWhoseReadsStallDoesNotLeadUntilTheyResume`.
