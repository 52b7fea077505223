# A holder with a slow disk released its lease to a candidate that could not take it

State: fixed.

- **Found** by a model testing outside stores. The shard had no agent for 3 s if its only candidate with a fast disk could not reach the store.
- **Cause.** A candidate reported a fast disk whatever the result of its polls.
- **Fix.** It reports one, for each shard, only if its last poll of that lease has succeeded. This has no cost.
- **Result.** On real processes with two slow disks and three shards, 3 and 6 leases were released in 25 s before, and none in two runs after.
- **Test.** `TestSlowHolderKeepsItsLeaseIfTheFastCandidateCannotReachTheStore`.
