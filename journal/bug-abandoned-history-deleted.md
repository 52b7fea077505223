# A mistaken bootstrap deleted the original disks' data

State: fixed.

- **Found** by a model testing history IDs and the bootstrap permit. After `node bootstrap` on unmounted volumes, each remounted disk lost its replicas, and no copy remained. `accept-loss` did the same to the writes that it gave up.
- **Cause.** A later history deleted every replica of an earlier one.
- **Fix.** Before a replica adopts a later history, the node closes its disk, durably copies the directory to `retained-N`, and reopens it. It skips that only if the history started from a log of the
  same history that is at least as recent, which has every committed entry of this one. To the protocol, the step is a restart. On real processes, the three copies served 60 of 60 original keys again.
- **Rejected.** Renaming `state` would also discard the node's current replicas of other shards. An exit would leave them with two copies until an operator acts.
- **Cost.** One reopening, and the space of the old data until the operator deletes it. `node purge` does not cover it.
- **Limits.** The copy has the placement table with which the process started. After a restart between the receipt of the new table and the copy, delete the copy's `placement` before using it.
  A disk that is also corrupt is retained if the history is later than that table's, [even after a restart](bug-restart-deletes-abandoned-corrupt-state.md).
- **Tests.** `TestDiskFromBeforeABootstrapIsRetained`, `TestAcceptLossRetainsOnlyTheDisksWithGivenUpWrites`, `TestCorruptDiskOfAnAbandonedHistoryIsRetained`.
