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
