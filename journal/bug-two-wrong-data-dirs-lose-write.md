# Two wrong data directories lost a write although the sync records proved it

State: fixed.

Found by a model testing the bundled store of 0.5.0, on three processes with default settings and no reboot.

**Effect.** Node 1 is rebuilt in a mistyped `--data-dir`. Node 3 stops, and a removal is acknowledged. Node 1 then starts in its first directory, and node 2 in a mistyped one. A read returned the removed member.

**Cause.** The checksum of the sync records includes the data path, so that a copy of a cluster on the same machine ignores them. Both nodes took their records for absent, and overwrote them.

**Fix.** The file now also states its checksum seed, and a hash of the path of the credentials directory. Earlier releases ignore both. A node uses the records of another data path if that hash is its own.
Like a copied file, they prove a disk old, and never current. The node replaces the file only at its first log write, since it may be the duplicate of a running process.

**Safety.** A record states what this node has synced, in whichever directory. It only adds a rollback floor, which bounds the replica's acknowledgments, so it can only add waiting.

| Option | Verdict |
|---|---|
| Use the records of every path | Rejected. A copy of a whole cluster directory, as for a test, would stop the original at its next start. |
| Use them while the other directory exists | Rejected. An operator who notices the mistake deletes that directory, and the records are then the only evidence. |

**Cost.** 16 bytes per record file. A cluster that starts on copies of its data at other paths, with the same credentials and runtime directories, now waits for `accept-loss` if the originals have continued, as it does at the same paths.
Records that 0.5.0 has written for another path cannot be verified, and are ignored as before.

After a reboot there are no records, and the case is [that of an old image](bug-old-disk-and-second-loss.md).

**Tests.** `TestTwoWrongDataDirectoriesDoNotHideALostWrite`, `TestSyncRecordOfAnotherPathDoesNotProveADiskCurrent` and `TestSyncRecordsOfAMistypedPathAreDataEvidence`, with the mutations `record.otherPath*` and `record.installation`.
`TestSyncRecordsOfAnotherDataDirectoryAreDataEvidence` keeps its assertion, and now uses another installation.

**A regression.** A node that returned to its original directory after `accept-loss` found the record of the new history, and marked the directory as old. An offline export of that complete copy then exited with 3
(`TestGivenUpDirectoriesExportEverySavedTransactionWhole`). A record of another path is now ignored for a replica that has entries of an earlier history, as in 0.5.0. It still proves an empty directory old (`TestEmptyLogIsOfNoEarlierHistory`).
Letting the export ignore such marks instead would have hidden an earlier proof that the mark had replaced.
