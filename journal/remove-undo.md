# Removing `node undo` and rule G13

## Problem

`node undo` returned shards to the disks that a mistaken `node bootstrap` or `accept-loss` had given up. It was new in
8b23ec4e, and had 19 bug entries. It discarded a serving history, so it was itself a way to lose saved writes. Rule G13
kept status records without a time limit for it. Four bugs were still open:
[lost writes of other shards](bug-undo-drops-unresolved-writes.md), [IDs that never expire](bug-retained-id-never-expires.md),
[records that are never collected](bug-fast-clock-retains-all-status-records.md), and a drain that the undo reverted.

## Options

| Option | Result |
|---|---|
| Fix the four bugs | The first needs outcomes that are only on stopped disks. Each earlier fix had added a refusal or a flag. |
| Keep G13 for the export only | Two of the bugs remain. |
| Remove both, and [export given-up directories offline](offline-export.md) | Chosen. An import adds writes and discards no history. |

## What was removed

The command and its planner, the retained ranges and their count in `status`, the replica status fields `is_log_partial`
and `is_earlier_copy` with the rebuild floor that only the first needed, and an administrator's permission to replace a
node's placement table. The audit again requires zero status records after an accepted loss. History IDs, superseded
replicas and `retained-N` stay.

## Safety

- G7 deletes a status record only when every version of the current histories is resolved. G13 served only versions
  on disks that return to service, and no command now replaces a history that has data.
- `accept-loss` can still resume an earlier history if all data of the later one is lost. A version that was unresolved
  on those disks is then aborted if its status record has been collected. That is within the accepted loss.
- An undo stored an ordinary forced configuration, so its directories and tables need no conversion. The fixture
  `cluster-v5-undo.zip` shows that: 8b23ec4e wrote it with a mistaken bootstrap, an undo and 7 retained status records.
- The removed fields are reserved. An agent drops them at its next write of the shard record, and its next full scan
  deletes the retained records. In a rolling upgrade, an agent of 8b23ec4e then finds no history ID, and adds a range
  again. That only delays collection until an upgraded agent owns the shard.

## Tests

`TestStoredRetainedRangeDoesNotStopStatusCollection`, `TestRetryOfRetainedIDExpiresAfterIDRetention` and
`TestNodeUndoNamesItsReplacement` replace the expected failures. `TestClientsCannotReplaceThePlacementTable` has its
former name, `TestOnlyStorageNodesCanReplaceThePlacementTable`. The mutations `undo.*` and `G13.*` and these tests
were removed with the code that they tested:

`TestEveryNodeLearnsTheRetainedRangeOfANewHistory`,
`TestNewHistoryRetainsOnlyStatusRecordsThatGivenUpDisksMayNeed`, `TestRetainedRangeEndsAtClusterTimeDespiteFastClock`,
`TestRetainedRangeIgnoresFastClockWithoutClusterTime`,
`TestRetainedRangeStartsAtOldestUnresolvedVersionOfNewerGossipedCopy`, `TestUndoCountsANewCopy`,
`TestUndoCountsAnEarlierCopyOnlyIfItIsTrusted`, `TestUndoCountsCopiesOfAllThreeLogs`,
`TestUndoDoesNotCountEmptyNodeAsOriginal`, `TestUndoDoesNotCountPartialLogAsOriginal`,
`TestUndoKeepsNodeAddedAfterTheMistake`, `TestUndoKeepsRemovalAfterTheMistake`,
`TestUndoKeepsUnresolvedWriteOfAnUnchangedShard`, `TestUndoNeedsNoErasureOfTheSurvivor`,
`TestUndoOfAllNodesRequiresTheTableOfEachHolderOfShardZero`, `TestUndoOmitsShardsWithOneRunningNode`,
`TestUndoRefusesOriginalsOfLeavingAndRemovedNodes`, `TestUndoRefusesToStopAChangedShardThatIsNotListed`,
`TestUndoRefusesToStopAShardThatHasMovedToTheGivenUpNodes`, `TestUndoRefusesToStopAShardThatItOmits`,
`TestUndoRefusesToStopASupersededShardThatIsNotListed`, `TestUndoRequiresALogWithTheKnownCommit`,
`TestUndoRequiresTheTableOfEachHolderOfShardZeroUnlessItIsLost`, `TestUndoWithTheTableOfAFailedNodeKeepsALaterRemoval`,
`TestUndoneHistoryDoesNotReplaceCurrentReplicas`.
