# Metadata grew without bound during a cut

State: fixed.

Found by a model testing a cluster under load.

## Symptom

One shard was cut off with 32 commits of 1,000 keys in progress. After 3 minutes the others held 713,075 tombstones and 208,324 status records, and reads took up to 8.6 s.

## Cause

The undecided versions overflowed the unresolved lists, which stopped resolvedTs (G5).

## Fix

Versions whose status shard does not answer are *marked* in their own records while the list is full, and then share one entry per attempt (G11).

A longer list would only move the limit, and each ownership check reads it. An entry per attempt without marks is unsafe: a delayed CAS can recreate a deleted
key with a version of an attempt that another key keeps listed. The marks are safe for these reasons:

1. Store versions never repeat, so only a CAS that creates a record can bring back a resolved version. A version is marked only after it was stored, so no such CAS has a mark.
   G6 removes the unmarked copy, since an entry without a key does not cover it. A tombstone is still kept while an entry names its key.
2. A version keeps its own entry until a CAS with its mark has succeeded, or the mark was loaded. Later CASes keep the mark.
3. The version and its intent record were stored before an ownership check of the marking agent. So every later owner loads it before it advances resolvedTs (G10),
   and every list covers it until it is durably resolved. A deposed agent cannot mark a version that its successor does not know.
4. G7 compares only attempts, so either kind of entry keeps the status record.
5. A slow load can return a marked version that was resolved meanwhile. If its status record may be gone, a list has omitted the attempt, and any later entry is that of a
   duplicate, with a higher prepareTs. So the version is not covered, and the CAS of G6 finds the record changed.

The cost is one more write per marked version, and a new field in the data record. Earlier releases would ignore it, and refuse the data directory and the lease record.
An agent of theirs that is still running needs neither to take a shard back, so a shard record that lists marked versions also has format version 2.
resolvedTs still stops if more than 16,384 attempts on one shard wait for cut-off shards.

## Test

`TestRaceCollectionPassesFullUnresolvedList`, `TestRaceEntryOfMarkedVersionsDoesNotCoverLateCreate` and `TestRaceAgentMarksNothingWithoutOwnershipCheck`.
The simulation now requires collection during a partition for every size of the list, and detects six mutations of G11.

On real processes, a cut of 3 minutes began with 21,591 status records and 19,036 tombstones, and ended with 22,000 and 18,922. No healthy call failed.
In a cut of 14 minutes the counts stayed level too, and the resident memory of three nodes rose to 3.3 GiB in 7 minutes and stayed there.

## Memory

The memory of the Raft log's `applyUpdate` is its index, with 40 bytes per retained entry. It grows until the log reaches its 512 MiB, which takes long at a low rate. It is no leak.
Three nodes with `GOMEMLIMIT=512MiB` took 1,800 healthy calls/s on constant live data, through a cut of 20 minutes:

| Minute | 4 | 8 | 12 | 16 | 20 |
|---|---|---|---|---|---|
| Most resident memory of a node (MB) | 551 | 555 | 563 | 562 | 570 |
| Live heap of node 1, sampled (MiB) | | 134 | 145 | 154 | 166 |
| Of that, the index | | 22 | 41 | 23 | 29 |

The live heap was 187 MiB at minute 14, and 138 at minute 18. Status records went from 31,378 to 32,947, tombstones from 28,383 to 23,461, and both to 0 after the cut.
2,280 of about 2.16 million healthy calls were refused, all within 40 s, when other jobs took the load average of the host, whose disk they shared, to 68.

A second run had its data in a tmpfs. None of 2.2 million healthy calls failed. The counts were as level, and from minute 4 on each node had 535 to 583 MB of resident memory.
