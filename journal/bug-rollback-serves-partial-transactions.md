# A rollback to the copies of a rolling upgrade served parts of transactions

State: open for copies that only 0.4.0 opens. This executable refuses them, and the manual's procedure uses it or a backup.

Found by a model testing upgrades from 0.4.0 to 0.5.0, on six processes in three zones.

**Effect.** Each zone's directories are copied while that zone is stopped for its upgrade. After a rollback to those copies, 3 to 5 of 8 snapshots had parts of transactions, and `status --check` succeeded.

**Cause.** Each shard resumes from its latest copy, and the nodes of the last zone stop at different instants. A quorum of copies counted as a move of all directories. The manual did not say when to take the copies.

## Fix

In copies of one instant, every quorum has each committed entry. So a shard now stays down if a quorum of unconfirmed copies lacks an entry that some replica has applied. `accept-loss` then needs `--discard-writes`.

**Safety.** The rule only halts. It stores nothing, so a halt from reports of different times ends with the next reports. It counts no original, which may merely lag (`copies.original`),
and no entry that earlier voters may have committed (`copies.earlierVoters`). So a move of all directories still serves. It has no cost in a running cluster.

The manual now prescribes a backup before the finalization: 0.4.0 restored one of this executable in one run. Copies of 0.4.0 first start with the new executable, which leaves them unfinalized.

| Copies first start with | Rolling copies | Copies of a stopped cluster |
|---|---|---|
| 0.5.0 | 3 of 8 snapshots were partial, in the first attempt | Not run |
| This executable | The shards waited in 5 of 5 attempts | Served, also by 0.4.0 afterwards, in 2 of 2 |

Images are not recognized as copies. A shard without a commit between its last two copies shows no difference either.

## Making 0.4.0 refuse them

With the earlier procedure, only 0.4.0 runs after the restore, on files that only 0.4.0 has written. A later release can only influence the entries and configurations in the later copies.
0.4.0 halts on copies if one voter knows that it has lost data, or if all lack a known commit. These designs would cause that. They were checked against its source, and none was built.

| During the upgrade | Why it was rejected |
|---|---|
| Demote the last voter of 0.4.0, so that the earlier copies lack a configuration of two voters | No shard would tolerate a failure until the last zone is upgraded. |
| Give each upgraded replica a new join generation, so that its earlier copy deletes itself | A plain revert that races with that entry would delete a current replica. |
| Keep followers of 0.4.0 behind the gossiped commits | They would never count as current, which blocks the rolling restart and slows each failover. |

Each makes every upgrade less safe, for a rollback that a backup does correctly. Without such a trace, the copies equal a cluster whose zones were stopped in turn, and that must serve.

**Tests.** `TestQuorumOfCopiesWithoutAnAppliedEntryHalts`, with the mutations `copies.*`. `TestCopiesOfARollingUpgradeDoNotServe` requires the refusal on real processes, and expects 0.4.0 to fail.
