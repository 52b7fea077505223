# Review of the fixes of backups, the standby wait and revocations

A model that wrote none of it read the changes from 398f0573 to 88d62ff8, and ran the unchanged executable as separate processes on one machine.
It found no lost commit, and no wrong backup, export or restore point. It found two regressions in availability, and one missing limit.

| Finding | Repeats |
|---|---|
| At 2.6 s per synchronous commit, a reload or restart of PostgreSQL stops the cluster. A new session needs two commits within 5 s. | 5 of 5; 0.5.0 passed 3 of 3 |
| Backups and exports fail on a file system whose inode numbers change with a rename. | 4 of 4; 0.5.0 passed 2 of 2 |
| An accepted loss of shard 0 can undo a confirmed revocation, and neither the command nor the manual says so. | 3 of 3 |

## Rule B10: holds

| Clause | Verdict |
|---|---|
| A mark's position follows a stored ceiling | Holds. `ADVANCE` is answered only once the stored ceiling has reached the mark, and the positions are read after that. |
| A shard that continues the position issues no timestamp below the mark | Holds as far as the positions of session tokens do. In the same term only the leader's ID is compared, which relies on distinct IDs for two copies. |
| Both marks are checked after all logs exist | Holds. The probe follows the coverage check, is answered after an ownership check, and a failed probe publishes nothing. |
| With unchanged history IDs, no log depends on a later history | Holds. |
| A closed base stays closed | Holds for this release. A base that was being copied is abandoned if it precedes the failed interval. A leader of 0.5.0 ignores `.closed`. |

The first point of a base after a gap gets no such check. It needs none: its outcomes are durably resolved before its mark is stored (S6), and each page must have the mark's history ID.

Runs: PostgreSQL and etcd each returned to a copy, once with the agents' state and once with `accept-loss --store`. All four started a new base, whose point had the later commits.
Eighteen restarts of all agents during a pause of the backup caused no gap. An accepted loss between the logs and their point was not run.

## The standby wait: safe, with two unstated assumptions

1. *The warning proves the flag.* Holds. Any other cancellation is an error, and a session whose probe has failed is closed.
2. *Every clearing of the flag changes the reload ID first.* Holds for transactions that begin afterwards, if the checkpointer applies the same file as the session. It reads the file only when it handles the signal,
   so a late checkpointer can apply an empty value that no reload has announced. And a commit that stalls across two reloads, off and on, returns its old ID. Both need an operator who turns the setting off, and neither was reproduced.
3. *The last commit confirms the batch.* Holds. Its own cancellation invalidates the session.

The stated cost omits one more synchronous commit for every new connection, which causes the first finding. A role without PL/pgSQL worked with 0.5.0, and is now refused.

Runs, under load and with an unprivileged role: 5 failovers with a stopped WAL sender, each followed by a new standby and a reload with a paused checkpointer, and 40 other reloads.
No commit was lost, and all shards served within 1.3 s of the checkpointer's resumption.

## Rules A4 and A6: hold within one history of shard 0

1. *No earlier leader passes an ownership check.* Holds: the other replicas are fewer than a quorum. With five replicas a quorum has three voters even after demotions, and a shard that is changing is counted with two.
2. *A later leader has heard the version.* Holds. It is raised before the frame is queued, and each request of a service compares it. The clause assumes a quorum, which `accept-loss` replaces: the third finding.
3. *A confirmed node keeps the table.* Holds. The version is reported only after the save, and is reset when the directory is emptied.

After an accepted loss, the table's version exceeds all earlier ones, so the revocation version of a returning node blocked no valid credential. Outside stores have no credentials.

Runs: in 8 revocations on five nodes, one node was paused during the command and two others after it. The revoked credential made 0 of 64 writes, while a valid one made 19 of 64.
The command also succeeded with two of five replicas down, and on nodes of 0.5.0.

**`node configure`** stored nothing when the replica count was refused, for too few nodes or by a cluster of 0.4.0. It stored three settings together otherwise.

## Backups and exports

- Five runs of 90 to 120 s had faults: PostgreSQL, etcd, and three on the bundled store, with emptied and corrupt disks and changes of the replica count, but no drain. Each of 341 backups, exports and points was a prefix of the 162,835 commits. No run stored a gap or ended its backup.
- Two leaders ran at once with a retention of 6 s, on a directory and on SeaweedFS, and were paused and killed. 274 exports succeeded, none with a partial transaction. The others were refused before they began.
  A leader that was paused for longer than the retention once logged a false "missing or damaged" error.
- One continuous backup passed through all four mixes of 0.5.0 and this release, and both read it at each step. Full backups were resumed in both directions, and 0.4.0 verified them. Exports of 0.4.0 and 0.5.0 were imported.
- A running backup recovered from a deleted log, a truncated base file, a deleted manifest, an absent directory and a half-written `cluster.yaml`. It exited with code 2 when that file named another cluster.
- An export that this release starts and 0.5.0 resumes is whole, but its import is refused as truncated. An export without its first lines is imported without `--source`, since its last line has the ID horizon.
- `JUBILEE_PREFIX`, if set for `feed create`, now makes a plain `export` exit with code 2, and narrows `export --from-backup` without a warning.
- By reading, B8 has a gap: if the leader fails between deleting a point and listing the holds again, its next pass deletes the files of a point that was held in between. The reader then fails.

## Edited tests

Seventeen released test files changed in `internal/tools`, `cmd/jubilee`, `kv/postgres` and `internal/verify/upgrade`, and none in `internal/verify/backupcheck`. None was deleted.
All but the following only add cases or follow a changed signature or helper. The unit tests of `internal/tools`, `internal/cluster/admin` and `kv/postgres` passed, and the 26 mutations of B7, B8, B10, A6, `A4.knownRevocation` and `import.truncatedExport` were detected.

| Test | Verdict |
|---|---|
| `checkOfflineExport` | **Slightly weaker.** It takes its expected exit code from the product's `IsCopiedDirectory`, so a false "copied" passes. Each fixture should state it. The items are compared as before. |
| `TestFeedIsFollowedAcrossALeaderChange` | **Weaker in one respect,** as the new design requires: two readers' cursors need not be equal. It now resumes from both, and checks the units. |
| `TestOfflineExportReportsWhatTheDirectoriesLack` | Equivalent: it admits an `id_horizon` before the year 2000, where only the epoch is meant. |
| `TestClientAndCoordinatorFollowRestoreIntoNewCluster` | A deliberate change of behavior: the old session must be refused, and a new one must commit. |
| `TestBackupNeedsItsOwnFeedOfAllKeys` | As strict. It names the latest point, which the late time selected before. |
| `TestRetentionKeepsWhatItsPointsNeed` | Stricter. Its new sleep keeps the host's clock from hiding `B8.timestamps`, which is still detected. |
| `TestReadAfterAWriteReturnsNoUnconfirmedCommit` | As strict. Its new read precedes the scenario. |
| `sortLines` | It removes `id_horizon` from every line instead of the first, so it accepts one in a middle line. The items are compared as before. |
