# The offline export called a shard complete although another quorum could have committed

State: fixed.

Found by a model that compared [the argument](offline-export.md) with its code, before any release. It was reproduced in a unit test, not on processes.

| Directories | Stored configuration | Quorum without them |
|---|---|---|
| Node 1 | Voters 1 and 2. The promotion of 3 is in the log, and not known to be committed. | 2 and 3 |
| Nodes 1 and 2 | Joint, from 1, 2, 3 to 2, 3, 4. Its end is in the log. | 3 and 4 |
| Nodes 1 and 4 | The same joint configuration | 2 and 3 |

In each case the shard counted as complete, so the export would exit with 0 and lack that quorum's writes. A missing status record would also count as an abort.

- **Cause.** The check used only the committed configuration, and counted outgoing voters against the size of the incoming set.
- **Fix.** The intact replicas must intersect every majority of the incoming voters, in the latest committed configuration and in each proposed successor.
  A proposal that is further ahead makes the shard unconfirmed, since the metadata lacks the configurations between.
- **Argument.** A configuration takes effect only after a quorum of its predecessor has logged it. That quorum includes an intact replica, whose
  metadata then has this proposal or a later one. By induction, no configuration beyond the checked ones has taken effect.
- **Not chosen.** Calling every shard with a proposal unconfirmed would do so even when all of its directories are given.
- **Test.** Five of the seven cases of `TestOfflineSelectionIsIncompleteIfAnotherConfigurationMayHaveCommitted` failed before the fix. The others are complete.
