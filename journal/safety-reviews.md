# Reviews of the safety arguments

A model that wrote none of the product reviewed these changes, by reading the argument and the code and searching for a concrete order of events that breaks a guarantee.
The findings were not reproduced by the reviewer. "No counterexample" is not a proof.

| Change | Finding | Outcome |
|---|---|---|
| [Real-time order](real-time-order.md), cbe3d70 | The agent never set `PrepareReply.origin_ts`, so conditions were never validated (V4). The simulation, the benchmark and the audit all passed with that defect. | Fixed in 75a78c3 |
| | A shard's view counts as validated before the replies arrive. That is safe only because a failed read ends the run of its closure. | Stated in the code |
| | A commit can wait up to 1 s at a snapshot's barrier, for a shard that it does not touch. | Documented |
| Ages of writes (V7), d3381b4 | It needs the agent's time to be read after its inputs were taken, and the writer's after the reply was received. The simulation covers neither host. | Both hold; documented |
| [Lost replicas](storage-lost-replicas.md), e90159a | `accept-loss` could choose a learner over a running voter, which could then form a quorum with the returning node. | Fixed |
| | An accepted loss moves the shard's epoch back. Other nodes then ignored its settledTs, and kept status records without bound. | Fixed |
| Demotion of voters (R13 to R15) | Two voters that are both rolled back ignore the longer log of a learner of the same generation. | Fixed in 310f23d |
| [Copied clusters](copied-clusters.md), 71f34f6 | One equal address, such as the unedited one of a removed node, let a client of the copy reach the original's added nodes. | Fixed |
| Lock queues, page conditions and bounded counters, 9b7af55 | A closure got a final error for a counter bound although the read from which it had computed that bound was outdated. No serial order explains that failure. | Fixed in 555d1c2 |
| [IDs across a restore](restore-ids.md), 2f04e9a | None. An export carries no IDs, so a retry after an import commits again. | |
| [Intent records](takeover-cost.md) (G10) | None | |

These cases gave no counterexample:

| Change | Cases |
|---|---|
| Real-time order | Watermarks of deposed agents; loaded, folded and overwritten versions; two reads of one shard; a late PIN; a barrier that times out; one suspended machine |
| Lost replicas, demotion | A restart during a rebuild; a second loss during one; one disk from the time of a demotion |
| Copied clusters | An incarnation that returns after its duplicate was accepted |
| Lock queues | Attempts of one ID; escrow across a takeover, a reload and a repeated Prepare; a read that adopts an earlier ownership check |
| Restore | A backup of a restored cluster; records that are collected during the scan; retries while the shards are closed |
| Intent records | A rotation during a Prepare; a reused serial number during a successor's scan; deletions by a deposed agent; a delayed creation; the migration's cursor |

Four tests of the store asserted that it continues after two replicas have lost their data. Their replacements in e90159a were reviewed, and are as strict for the new rule.

## The changes after 787c031

Another model, which also wrote none of the product, reviewed these in the same way. It found no order of events that breaks P1 to P7.

| Change | Finding | Outcome |
|---|---|---|
| The coordinator's [HTTP/2 loop](flow-control.md), 61de90c | A second HEADERS frame ended the request body even without END_STREAM. After that mistake of a client or proxy, a binary commit without a length could execute with only its first writes. | Reproduced, and fixed in 4717c7e |
| Bounded write delays (V5), c7aee33 | A key whose budget is spent delays no write, for up to 10 s. A slow read of several hot keys can reach its deadline in that time. | Progress only; unchanged |

| Change | Cases without a counterexample |
|---|---|
| [Delegated commits](lock-hand-over.md#safety-of-delegation) (C11) | A full ballot before Begin, whose "undecided" has no effect; after an abort; for a PENDING record that a late CAS has recreated. One copy of a Prepare votes while another fails, or starts a validation. A timer or a late reply during the revocation. An abort never answers "undecided", which would make the writer send Commit. |
| [Priority inheritance](lock-inheritance.md) (Q8) | It changes only the order of the queue. A write that passes a granted reservation still waits for guards, and the closure's conditions still validate its read. |
| V5 | A repeated validation reads more shards than V2 needs, and takes its samples before the round. |
| [Sync records](storage-lost-replicas.md#two-old-copies) (R16 to R18) | A copy with the same term and no vote; a copy whose uncommitted entries were later replaced; a second restart of an old copy; terms reused after `accept-loss`; a record that cannot be written |
| Demotion after 6 s | Two voters; the silent voter as its own witness; a leaving voter that is live |
| Ordered elections | They change only when a follower forgets its leader and asks for pre-votes, and are off with lease reads. |
| Patches | A delta on a patch; a flush or a merge during a load or a scan; a new leader; a replay. Every use compares the base's version, so a mistake stops the node. |
| Direct writes, partial merges, retired log segments | The last partial page; a sync before the manifest; the position of the merged run |
| HTTP/1.1 | Content-Length with Transfer-Encoding, which is read as net/http reads it; a truncated or unread body; `100-continue`; a shutdown between requests |
| HTTP/2 | REFUSED_STREAM and GOAWAY never cover a stream whose handler has started. A reset body never reads as complete. The framer reuses only DATA frames, which are copied. No pooled buffer outlasts its reply. |
| Headers that are validated after admission, 7afa5aa | The stream is reset before its handler can read the body. |
| Refusals before decoding | A refused call is removed from its message, so it cannot also execute. |

### Changed fault tests

| Test | Verdict |
|---|---|
| `largecluster`, ec425a4 | **Weaker**: only a run without faults had to reach the mechanisms. It is one test again. Its executable writes coverage counters every 0.5 s, so a kill loses few. Without that, five of the nine mechanisms showed no count. |
| The store's simulation | Stricter. Two old copies had to stay down for 1.5 s, and now for as long as the third node is silent, also after reboots. The oracle forgets writes only if the third node lacks them too. |
| `TestOldCopies...` in `demotion_test.go` | Stricter: the learner also restarts. |
| The crash harness of the store | As strict. It detaches the runtime directory at the same instant as the disk. |
| PostgreSQL: no canceled commit; an unresponsive agent | As strict. The second is skipped before release 17, unless the outside stores are required. |
| The protocol's simulation | Stricter: it also checks the Resolves of agents, and runs twice the seeds. |
| `TestDeadHolderIsAbortedByItsWaiter` | As strict. It expects another path, within the same 100 ms. |

The other deleted tests were those of the credits and the shedder, which no longer exist.
