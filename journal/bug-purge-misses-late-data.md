# `node purge` could succeed while a node still had, or later stored, the deleted data

State: fixed.

Found by a model reading [an earlier fix](bug-purge-waits-for-refused-snapshot.md), and shown in tests only.

| Cause | Fix |
|---|---|
| An empty replica stored the first chunk of a snapshot, or the first append, that a stalled link delivered after the last purge. | Once purged, it refuses a first chunk with records, and drops an append from index 0 whose frame may precede the purge. Later chunks need an accepted first one. |
| A replica that was removed and added again during the first round looked unchanged, but could have a snapshot of a sender that had not applied the deletion. | A node that installs a snapshot during that round is purged again. Later rounds have no such sender. |
| A node's purge skipped a removed replica whose files were not deleted yet. | It waits for their deletion. |

**Cost.** Not measured. The snapshot for an empty replica that has been purged starts up to 2 s later.

**Tests.** `TestFrameThatArrivesAfterAPurgeStoresNoDeletedValue`, `TestSnapshotDuringTheFirstRoundRepeatsThePurgeOnce`, `TestPurgeWaitsForTheFilesOfARemovedReplica`.
