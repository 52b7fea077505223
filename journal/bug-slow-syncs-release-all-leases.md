# If all agents' syncs are slow, they release every lease

State: not reached.

- **Found** by a model testing three agents on PostgreSQL. With 270 ms per sync on all of them for 8 s, 16 and 17 of 140 reads with a timeout of 2 s failed as unavailable.
  Before [the handover from slow disks](bug-slow-state-file-keeps-dead-shard.md), all 140 were answered. The regression affects only availability.
- **Cause.** `Candidate.runPoll` releases the lease without knowing of a faster candidate. Every slow candidate then waits about 3 s before it takes the lease.
- **Fix to try.** Add `isDiskSlow` to the reports of `Peers`, and release only if a reachable candidate has reported a fast disk for several seconds, since agents
  notice a shared slow disk at different times. Without such a candidate, skip `slowDiskPolls` too.
- **Test.** `TestShardKeepsAHolderIfAllStateFilesAreSlow`, an expected failure.
