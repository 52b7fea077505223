# An undo after the ID retention lost writes from before the mistake

State: fixed.

- **Found** by a model testing the operator's tools, on six nodes. Two nodes stopped just after 41 single-key commits, and `accept-loss` gave them up.
  `node undo` ran more than `id_retention` later and exited with 0, but 1 to 4 of the keys were absent, in 5 of 5 runs.
- **Cause.** The originals had those writes as unresolved versions. The mistaken history advanced the shard's resolvedTs, so an intact status shard deleted
  the COMMITTED records (G7). After the undo, their status was "expired", and G3 removed the versions.
- **Fix.** Rule G13. The first takeover in a new history adds a retained range to the shard's resolved state, in the takeover's CAS. Status shards keep the COMMITTED records in it.
- **Argument.** The rule only prevents deletions, which G7 may always delay.
  - Each copy of the new history's resolved state has the range, so none permits a deletion without it.
  - The lower bound comes from a state that the earlier history had committed. So the originals, which have every commit, have resolved all versions below it.
  - A commit from before the mistake has an ID time before the takeover, or a commitTs below the timestamps that the new agent knows.
    Both fail only if the ID's clock is ahead by more than the outage, and neither the shard's ceiling nor any gossiped resolvedTs has passed the commit.
- **Cost.** The retained records are never deleted. For one command, they are the commits of the few seconds before the outage. If no running node knows a recent resolvedTs
  of the shard, as in an undo with all nodes stopped, they can be those of one whole `id_retention`. `status` counts them.
- **Limits.** The rule does not cover `--external-agents`. A transaction whose status record the mistake itself gave up can be aborted on an unchanged shard, and no undo restores that.
- **Tests.** `TestNewHistoryRetainsOnlyStatusRecordsThatGivenUpDisksMayNeed`, `TestRetainedRangeStartsAtOldestUnresolvedVersionOfNewerGossipedCopy`,
  `TestEveryNodeLearnsTheRetainedRangeOfANewHistory` and the mutation `G13.retention`. On real processes, 2 of 2 runs lost writes before the fix, and 0 of 6 after it.
- **Changed test.** The audit required that no status record remains at its end. After it has run `accept-loss`, it now requires that only retained ones remain. Other runs still require none.
