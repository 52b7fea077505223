# Review of the expiry of IDs after an accepted loss

A model reviewed commit e81cdbf0 ([S14](../docs/internals/protocol/snapshots.md), [its argument](bug-lost-id-settles-as-committed.md)), and tested it on node processes. It found no regression, and one gap.

## The gap

It has [since been fixed](bug-id-expiry-after-a-loss-has-gaps.md). Commit 8c5bf000 gives the same wrong answer.

A restore revives the outcome of a lost commit whose ID is still ahead of the cluster time at the backup. 32 IDs were 120 s ahead, and one of two shards was erased.
After `node bootstrap --discard-writes`, the lost commits with an intact status record settled as expired. After a backup and a restore, they settled as committed: 7 of 7, and 6 of 6 in a second run.
With IDs of the present time, all 17 lost commits stayed expired.

`idScan.addIfDecided` ignores lossTs, and the restored cluster has none. Omitting those records would let an intact commit execute twice, so a backup would have to carry lossTs or mark them.

## Runs

| Run | Result |
|---|---|
| No loss: 39,914 transactions, with concurrent retries and settlements, and 17 kills or pauses | None expired, applied twice, was partial or had a wrong outcome. |
| The same with 12 expiry commands, each during a kill or pause: 40,081 transactions | No violation. 13 expired, and each overlapped a command. The commands took 3.3 to 4.2 s. |
| One of two shards erased under load: 17,829 transactions | None applied twice, and every key was readable. The 12,372 that began after the command were correct, and none expired. |
| A lost shard, and a lost majority | All 48 earlier IDs expired. New IDs committed. The 24 that were checked again stayed expired after a restart, and after a restore. |
| A shard is down | Exit code 1 after 60 s, with the shard and the remedy. |
| Three, two and one of three nodes run 0.5.0 | Exit code 1 within 1.1 s. The command succeeds after the upgrade. |
| The nodes return to 0.5.0 | They serve. Earlier IDs settle as committed again, as documented. |
| An idle cluster is killed directly after the command | 36 new IDs settled as committed. |
| The caller's ID is 20 s behind, directly after the command | Exit code 3. The Go and TypeScript clients generate IDs from the cluster time. |
| 30 IDs are 60 s ahead at the loss of a shard | 14 settled as aborted, 3 of them with intact writes. The known issues list this limit, but the recovery page says that every earlier ID expires. |

Outside stores were not run.

## Verdicts

- The argument matches the code. A poll follows the resolution of the call's own attempt, so its confirmation cannot retract a commit. The takeover wait holds the request that reads lossTs.
- All nine mutations `S14.*` are detected.
- The audit's checker permits an expiry only for an ID or a call from before the end of an acceptance. The commit adds no check that requires the expiry.
- The simulation's oracle trusts the stored lossHorizon. A build in which an import also raises it passes the simulation's import tests, but fails `TestRetryAfterImportDoesNotApplyAgain`.
- `restoreShards` leaves the same contents as before, and its test has one more assertion.
- Two later commits were only read. `checkProgress` (e1331af1) still requires a commit, and shifts its IDs only after a probe has outlasted the retention. `ExpectHandover` (b3bebc92) changes only a delay.
