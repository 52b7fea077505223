# etcd's history erased a small feed

State: fixed.

Found by a model testing [the rule by which feeds yield to a full etcd](bug-etcd-burst-with-feed-never-recovers.md#a-feed-that-never-yields), which caused it. No release has it.
The history of other keys reached 70% of the quota before each compaction. All 1,800 commits succeeded, yet a feed of 2 kB lost its 20 unread changes.
The same load released the snapshot of a backup whose old states took 3% of the quota.

**Cause.** The agent knew only that the store was full again and again, and not whether a deletion could help.

**Fix.** The store reports its *headroom*: the space below 70% at the lowest usage of the last 30 s, and at least 1% of the quota. A feed or pin yields only if it is at least that large,
so that its deletion at least doubles the space that a compaction leaves. A feed that keeps growing lowers the headroom, and so still yields. It then continues to yield until the store is no longer full.

I compared the options by reasoning, and built only the last.

| Option | Objection |
|---|---|
| Full only if the lowest usage is near 70% | The commits have almost stopped by then. |
| Full only if most samples are full | A heavier load on other keys erases the small feed again. |
| A fixed part of the quota is exempt | A large part lets a feed stop a store that is nearly full of data. A small one erases feeds that fit. |
| The agent samples the free space | A waiting load refills the store between two samples. The connector's probes see each minimum, since they admit the writes. |

A store that reports no headroom is full only after 30 s of uninterrupted reports.

**Safety.** The change only removes cases in which F7 and S6 delete. Their order of storing and deleting is unchanged.

**Cost and limits.**

- A feed below the headroom can take up to half of the space for history, and delay commits accordingly.
- Each shard compares its part with an equal share of the headroom, because no agent knows the total. A feed whose keys are all in one of N shards yields at 1/N of the size.
- The size of pre-images is counted in memory. After a takeover, a pin with any pre-image yields to a full store.

**Tests.** `TestFeedAndPinBelowTheHeadroomOutlastAFullStore`, `TestFeedStopsYieldingWhenTheStoreHasSpace`, `TestPinOfAnEarlierOwnerYieldsWhateverTheHeadroom` and `TestHeadroomFollowsTheLowestRecentUsage`.
The mutations are `F7.smallFeed`, `F7.endYield`, `S6.smallPin`, `S6.preImageBytes`, `S6.inheritedPin` and `S6.unknownHeadroom`.
