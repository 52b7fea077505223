# If all agents' syncs are slow, they release every lease

State: fixed.

- **Found** by a model testing three agents on PostgreSQL. With 270 ms per sync on all of them for 8 s, 16 and 17 of 140 reads with a timeout of 2 s failed as unavailable.
  Before [the handover from slow disks](bug-slow-state-file-keeps-dead-shard.md), all 140 were answered. The regression affects only availability.
- **Cause.** `Candidate.runPoll` released the lease without knowing of a faster candidate. Every slow candidate then waited about 3 s before it took the lease.
- **Fix.** Reports say whether the sender's last sync was fast and ended within 2 s. A slow holder releases only after a reachable candidate has said so for 3 s.
  Without such a candidate, a slow node does not wait longer for a lease either.
- **Real processes.** With 270 ms per sync on all agents for 20 s, 2 of 124 reads failed before, and 0 of 168 after. A single slow agent still handed over all its shards, and 0 of 175 failed.
- **Cost.** The handover from a slow disk begins 3 s later. If the only fast candidate cannot reach the store, the shard still has no holder for about 3 s each minute.
- **Tests.** `TestShardKeepsAHolderIfAllStateFilesAreSlow` and `TestSlowHolderKeepsItsLeaseIfOtherCandidatesAreSlowLaterOrUnreachable`.
  `TestAgentWithASlowStateFileServesOnlyIfNoOtherDoes` expected the needless release, and now expects an unchanged term.
