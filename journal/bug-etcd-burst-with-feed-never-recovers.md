# With a feed, a burst stops a cluster on etcd for good

State: fixed.

Found by a model testing outside stores. A burst of 30 s filled 70% of etcd's quota. No call committed afterwards, the agents grew to 3 GiB, and etcd raised its alarm.

Every attempt added a prepare record, and the agent repeated each refused write for ever (O4), also after its attempt had aborted. That backlog took the space of each compaction, while new attempts extended it.
Without a feed, writes of ever new keys have the same backlog.

Each step below includes the earlier ones. The figure is the share of calls that commit 90 to 120 s after the burst, in one run each. The script requires 90%.

| Step | Committed | Peak memory of three agents |
|---|---|---|
| Release 0.5.0, in the tester's runs | 0 of 564 | 3 GiB |
| No Prepare or Begin starts while a write has failed for 500 ms | 360 of 590 | 474 MiB |
| Writes of aborted attempts are dropped after a definite refusal | 377 of 522 | 427 MiB |
| Nothing starts while the store reports a lack of space. Feeds without a valid cursor keep nothing. | 503 of 540 | 404 MiB |
| The delayed large writes of one key start one at a time | 559 of 559 | Not recorded |

I expected the first step to suffice. A watch on etcd showed why even the third did not end the saturation. All waiting calls started right after a compaction, and each CAS of a key repeated its undecided versions.
That took about 72 kB of data records per commit instead of 60 kB. The script's ordinary load already peaks near the limit, so this difference refilled the store in every cycle.

## Safety

- A delayed Prepare or Begin has no state yet, so it is a slow message.
- A CAS is dropped only if each of its copies ended with `kv.ErrNoSpace`, which says that it never applies. One timeout forbids that for good. I did not try to drop other writes: a late copy may name chunks that were collected.
- A dropped data record takes the path of a mismatch, as after a permanent refusal: the key is loaded again, and its requests restart.
- A prepare record is dropped only if all its entries are finished, so F3 needs none. Its store version and firstTs stay those of the stored value.
- The guard of an outside store increments a counter after a batch. It removes `kv.ErrNoSpace` from that error, because the batch has executed.

A model reviewing this found that a stalled write which the store then refused permanently stayed counted, and so stopped the shard's commits until a takeover.
It found no trigger with etcd. `TestPermanentRefusalOfAStalledWriteLetsOthersStart` shows it.

## Cost

Between 70 and 75% of etcd's quota, a small update could sometimes commit. It now waits like the others. A write that fails for 500 ms delays all new writes of its shard.
On an outside store, each Prepare calls `GetWriteRefusal` once.

`TestRefusedWritesDoNotAccumulate`, `TestFullStoreNeverGetsTheWritesOfAnAbortedAttempt`, `TestPrepareWaitsWhileTheStoreReportsThatItIsFull`, `TestDelayedLargeWritesOfOneKeyStartOneAtATime`
and `TestRefusedIncrementDoesNotDenyAnExecutedBatch` fail without their clauses. Some simulated stores now refuse with `kv.ErrNoSpace`.

## A feed that never yields

The same tester filled etcd with a feed of default settings, and the commits decayed to none. A feed yielded only after one write had failed for 30 s, but each compaction let the writes pass for a moment.
A shard without a write never yielded.

Agents now sample `GetWriteRefusal` every 2 s. The store is full once such reports span 30 s with no gap above 20 s. I kept the strict rule for stores without reports, since a few failures of a flaky network must not erase a feed.

| Rule in a full store | Longest time with over 20% in failed calls (limit 60 s) | Commits per 10 s after the yield, of 200 |
|---|---|---|
| Keep one minute | 40 and 70 s | 88 to 200, mostly about 135 |
| Also keep nothing once every cursor has expired | 40 and 30 s | 189 to 198, until the feed has grown again |

One minute of that load does not fit beside etcd's history. A feed with a following consumer still keeps its minute, and then limits the commits. Pins of backups yield by the same rule.

A feed that exceeds the quota repeats this cycle, so the manual says to size it. [Small feeds are exempt](bug-etcd-history-erases-small-feed.md).

`TestFeedAndPinYieldToAStoreThatIsFullBetweenItsCompactions` and `TestFullStoreKeepsTheLastMinuteOfAFeedOnlyIfACursorNeedsIt` fail without the rules.
