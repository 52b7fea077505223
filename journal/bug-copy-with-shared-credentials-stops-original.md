# A copy that shared the original's credentials and runtime directories stopped the original

State: fixed.

Found by a model testing the integration tier on a loaded host, where `TestCopyOfAClusterNeverWritesToTheOriginal` failed once.

**Effect.** Copies of the data directories start on the same machine at other addresses, and write to their logs before the originals start.
The originals then logged `the disk lacks entries that this node has synced`, and their shards waited for `accept-loss`. No write was lost.
With the test's copies started 3 s early, 2 of 4 shards waited. 0.5.0 passed in that order.

**Cause.** Both use one file of sync records. Since [the fix for wrong data directories](bug-two-wrong-data-dirs-lose-write.md), a node uses the record of another data path if the path of the credentials directory is its own.
The test's copy had the original's absolute `credentials_directory`.

**Fix.** Each write of the records states the hashes of the current and former addresses of the first three nodes, by which the handshake [tells copies apart](copied-clusters.md).
The data directory keeps those of its last start in the file `addresses`. A record of another path no longer proves a log old if all of these hold. The replica then counts as an unconfirmed copy instead.

| Clause | Case that it keeps detected | Mutation |
|---|---|---|
| The record has none of this start's addresses | A wrong `--data-dir` in the same cluster, also after `set-address` of every node | `deployment.currentAddresses` |
| It has none of the directory's last start | The addresses changed in steps, by `cluster.yaml` alone | `deployment.previousAddresses` |
| The two starts have a common address | The cluster moves to new addresses, and starts old directories there | `deployment.previousStart` |
| Removed nodes count in the record | A node was removed during the run in the other path | `deployment.removedNodes` |
| The log has entries | An empty directory | `deployment.emptyLog` |

A missing or damaged list of addresses leaves the record in force.

**Safety.** Let a record of another path cover an acknowledged write that the log lacks. It adds its floor as before, unless all three addresses have changed without `set-address`, and have then changed back.
Even then the replica counts as empty as soon as any other voter has lost data, and it is not intact (`deployment.mark`). That mark is synced before the record is replaced.
So the write is lost only if no voter knows of a loss: each node that acknowledged it is back at the first addresses, on an older directory with data, or on an image without records.
To every node, that is a copy at other addresses followed by its original. The write belongs to a separate cluster then, as in 0.5.0.

| Option | Verdict |
|---|---|
| Ignore a record of other addresses | Rejected. One move of the cluster would hide a wrong directory. |
| Ignore it under the five clauses, without the mark | Rejected. After a move there and back, an old directory and an empty one lose a write. |
| Tell the copy by its birth time | Rejected. A data directory that was moved with `cp` is a copy too. |

**Cost.** Usually 40 bytes per record file, and one synced file at the first start and after a change of addresses. Earlier releases ignore both.
An original that loses a disk before it has caught up waits for `accept-loss`, as moved directories do. A copy still waits if the original has written since it was taken.
A directory that this release has never started has no `addresses`, so its first start still needs the copy to have had its own `--runtime-dir`.

**Tests.** `TestCopyWithSharedCredentialsDoesNotStopTheOriginal` on real processes. `TestOnlyTheRecordOfAnotherDeploymentMakesAnOriginalACopy`, `TestRecordOfAnotherDeploymentProvesAnEmptyLogOld`
and `TestTwoWrongDataDirectoriesDoNotHideAWriteAtOtherAddresses` detect the mutations. The script that first showed the two wrong directories passed 3 of 3 runs.
`TestCopyOfAClusterNeverWritesToTheOriginal` and `TestCopiedSeedDoesNotLeadToTheOriginal` have their set-up of 0.5.0 again. The first passed 3 of 3 runs with the copies 3 s early, and 3 of 3 with them 3 s late.
