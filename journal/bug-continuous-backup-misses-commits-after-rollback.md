# Restore points lacked the commits after a return to old disks

State: fixed.

Found by a model testing the operator's tools of 0.5.0. All nodes returned to copies, with no commit lost. Later points had a card, but not the removal that preceded it by 35 s: 3 of 3 runs.

**Cause.** The clocks returned to below the last mark, so new commits got timestamps that no later log asks for. No history ID changes, and B3 only looked for a lost commit.

| Option | Assessment |
|---|---|
| Read the feed again from the last copied commit | It misses a shard without one since the last gap, and a base with lost commits. |
| A number that each mark stores in all shards | A write per shard and point, and new code in the agents. |
| **The shards' positions, as in session tokens** | Chosen. Replies of 0.4.0 and of outside stores have them too. |

**Fix.** Rule B10. A mark has each shard's position after its barrier, and so after the shard has stored a ceiling at the mark. A shard that continues that position issues no timestamp at or below the mark.
The leader requires this of both marks of an interval, after all its logs exist. The earlier one exposes a return before the later mark, and the later one a return before the logs were read.
One contradicting shard suffices. It must do so for 5 s, since a deposed leader may answer first, and a false gap costs a whole base. A mark of 0.5.0 has no positions, so only B3 checks its intervals.

A process that runs during the return drops all replies, as every client does, and makes no point until it is restarted.

**Cost.** One probe per shard and point, and four numbers per shard in a mark.

**Tests.** `TestReturnToCopiesWithoutALostCommitIsAGap`, with a model of the router, and the mutations `B10.position`, `B10.previousMark` and `B10.currentMark`.
