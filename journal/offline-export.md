# Exporting given-up data directories offline

## Problem

Without [`node undo`](remove-undo.md), the data that a mistaken `node bootstrap` or `accept-loss` gave up needs another
way back. The documented export had six steps. It stopped the real cluster, and ran a temporary one on copies, with the
same addresses and certificates. Its `accept-loss` and `bootstrap` silently aborted each tentative write whose status
shard was absent.

## Options

| Option | Result |
|---|---|
| Keep the temporary cluster | One running node of the real cluster replaces the copies, or is replaced by their later history. |
| Run agents in one process over the replayed shards | It reuses the snapshot scan, but needs a writable store, and an absent status shard blocks the scan or aborts silently. |
| Read the records directly | Chosen. It needs no network code, and can name what it cannot decide. |

## Argument

- **No modification.** The log and the engine open a scratch directory, with copies of the log and the manifests, and
  symbolic links to the immutable table files. The lock is only tested.
- **One shard.** The export replays the whole log that ends at the highest term and index. If the directories include
  an intact voter of every quorum, that log has every committed entry, and Raft could commit the rest. Otherwise the
  shard is *unconfirmed*. That includes the quorums of [a configuration that is only proposed](bug-offline-export-misses-later-quorum.md).
  Logs of two histories are refused, since only the operator knows which was given up.
  [Copied files are reported](bug-offline-export-accepts-old-copy.md), but an old image of a disk is not detected.
- **One write.** A stored commitTs applies. G6 and G2 drop the same versions as in an agent. Any other version applies
  if its status record is COMMITTED for that attempt. Without such a record it is aborted only if the status shard is
  confirmed, and cannot have collected the record (G7). Otherwise it is *undecided*.
- **Whole transactions.** A commit follows the durable Prepare of each key (C4), so each confirmed shard has all its
  writes. One status record decides them all.
- **Retries.** Only its status shard bounds the time of an ID. So the file has an `id_horizon` only if all shards are
  confirmed, and otherwise needs `--source=old-export`. The time of the export is no bound if a client's clock is fast.

## Measurements

Five processes of 8b23ec4e with 10 shards and 202,009 keys were killed at 3,000 transactions/s, with about 1,000 tentative
versions. The reference is the export of a cluster that recovered from copies of all five directories.

| Export | Result |
|---|---|
| All five directories, 1.1 GB | 0 items differ, in 2 of 2 runs; 3.1 and 4.0 s, 340 MB of memory |
| Two directories after `accept-loss 1 2`, for its 4 shards | 62 undecided attempts; 57 of 81,092 items differ |
| The same, assuming the 33 that `jubilee settle` reported as committed | 0 items differ |
| The cluster after the import of that file | 20 keys of other shards differ |

The first version told the operator to add the directories of an undecided attempt's status shard. That run refuted it:
those nodes serve, and also hold the new history of the exported shards. Hence `--assume-committed`. It names an attempt,
since only one attempt of an ID commits. [Its version](bug-assume-committed-reorders-writes.md) orders it among concurrent writes to one key.

The last row is part of the accepted loss. Shards that kept serving resolved their last versions by the status records
of the new history, and no given-up directory can repair that.

## Tests

`TestFixturesOfEveryReleaseOpen` compares the offline export of each release's killed cluster with the recovered cluster's,
and checks that no file has changed. `TestGivenUpDirectoriesExportEverySavedTransactionWhole` kills three nodes under load,
gives up their data by each command, and imports it. The mutations `offline.*` cover the clauses above.
