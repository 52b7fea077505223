# Review of the fixes for a waiting leader, uploads and credentials

A model that wrote none of these changes read them, removed their clauses one at a time, and ran real processes on three cores of a busy host. No write was lost, and no revoked credential was served.

| Change | Verdict | On real processes |
|---|---|---|
| [A leader that waits for its last follower refuses requests](bug-deposed-leader-holds-clients.md) | Holds. Every publication of a replica's status recomputes the flag. | All shards committed 1.2 to 1.6 s after each of 12 cuts, and within 0.3 s of each of 6 returns of the last follower. With one node down and a saturated link, 1,449 to 1,602 commits succeeded in 24 s, and 1,474 to 1,669 without the refusal, in three runs each. |
| [Further ordinary runs of a referenced read](bug-referenced-reads-stall-writers-on-many-shards.md) | Holds. It only selects among existing kinds of run. | 32,071 calls on 72 shards, with 5,720 reads of indexes, had no violation under message faults, kills, pauses and cuts. That checker does not test progress. |
| [The timeout during an upload](bug-slow-link-repeats-uploads.md) | Holds. | A commit of 13 MiB on a shared link of 100 Mbit/s took 5.9 to 7.0 s if a leader was paused or killed during its upload, in four runs. |
| Service tokens on [outdated](bug-stale-node-refuses-service-token.md) and [cut-off](bug-cut-zone-refuses-service-token.md) nodes | Safe, but incomplete: see below. | A revocation held on a node that was cut off during it, after that cut, and on a lone survivor. An idle cluster still answered `unauthenticated`, also with a node down. |
| [The mark that waits for the logs](bug-continuous-backup-never-starts-base.md) | Holds. By the code, logs that always take 20 s longer than the interval still prevent a base. | Its reproduction passed. |
| [The poll for a deleted state](bug-deleted-state-unnoticed.md) | Safe, but incomplete: see below. | Six deletions under load, each followed by a rebuild and a kill of all nodes, lost no write. With the cuts of the first row, 64,979 answers had no violation. |
| [The alert for an outside store](bug-store-failure-raises-no-alert.md) | Holds. Only its reproduction tests it. | That passed. |

The TypeScript changes of the same commit were not reviewed.

## Findings

0.5.0 has all four.

- Fixed: [a node that missed a new credential called it revoked](bug-reconnected-node-denies-new-credential.md). Credentials that were added in a cluster of both releases worked too.
- Fixed: [a restore sent each large batch several times](bug-restore-repeats-large-batches.md).
- Open: [two cut-off replicas confirm their table](bug-cut-pair-refuses-service-token.md).
- Open: [deleted log files go unnoticed](bug-deleted-log-files-unnoticed.md).

While a node is alone, a coordinator that missed a revocation reports the watches of that credential as interrupted. It ends them when a second node returns, and they get no data meanwhile.

## Clauses

`TestAcknowledgmentAtTheStartOfAWaitExtendsNoTimeout` fails if the whole wait counts instead of its second half. `TestUploadLastsUntilThePeerHasAcknowledgedIt` fails without the comparison of acknowledged bytes, the idle time or the mark during a write.

Of 23 removed clauses, 10 failed none of the related tests. Six now do:

| Clause | Test |
|---|---|
| An overtaken request gets no extension | `TestOvertakenRequestIsRetransmitted` |
| The idle time of an upload is at most `MaxTimeout` | `TestStalledUploadExtendsALongWaitByAboutMaxTimeout` |
| Only Raft frames end an isolation | `TestOnlyARaftFrameEndsAnIsolation` |
| Locks follow a synchronized run, and replace one beyond the rate limit | `TestRunModeOfAReferencedReadAfterALateShard` |
| An ordinary run ends at round 20 | `TestOrdinaryRunEndsWithTheOrdinaryPhase` |

The other four affect only progress or the kind of an error: an upload lasts while its end is in the kernel's buffer; a waiting leader accepts notifications; a node without peers is not isolated; and `maxLogWait` bounds a mark's wait.
