# After an accepted loss, one slow clock lets an earlier ID commit again

State: open.

The first case below is now refused. One with an older copy remains.

Found by a model reviewing [the expiry without a cluster time](bug-expiry-needs-cluster-time.md). Of three agent hosts, the first had a clock that was 2 minutes behind, which the cluster tolerated.
etcd returned to a copy that was about 25 s old, and the other two hosts failed. The operator ran `accept-loss --store 2 3` on the first host. The command warned only that it was waiting, and exited with 0.

One acknowledged ID then settled as `aborted`, and another committed a second time. The manual promises that both are expired. It happened with and without a restart of the surviving agent. With a correct clock, both were expired.
Release 0.5.0 expires no ID after a loss.

**Cause.** Without a cluster time, lossHorizon is the greatest of the command's clock and the agents' estimates. Here one clock gives both. The stored idHorizon raises the estimate only to about the time of the copy, and the lost IDs are later.
The fix's argument names this case, and equates it to a majority with wrong clocks. But one wrong clock suffices.

**Partial fix.** An agent without a cluster time reports a lower bound of the time: idHorizon, plus the ID retention, plus the time since its takeover or its own last advance of idHorizon.
If no shard has a cluster time, and the command's clock is over 2 s behind any bound, the command exits with 1. It names the cause and the remedies: a correct clock, or enough nodes for a cluster time.
Otherwise it logs the time that it uses.

**Safety.** The refusal precedes every request that stores a horizon or opens a shard, so it leaves the state of a command that was interrupted. A later run computes the horizon as before.
With correct clocks, idHorizon trails the cluster time by at least the retention, so the bound refuses none. A restore sets idHorizon without that distance, so such a shard reports no bound.

**Cost.** The resumed shards stay closed until the operator applies a remedy. If clocks that were ahead have advanced idHorizon, a correct clock is refused too, and the nodes need a cluster time.
The same holds [after an increase of `id_retention`](review-of-late-fixes.md), until that increase has elapsed; the argument above assumes an unchanged retention.

**What remains.** The bound is only as recent as the remaining data. An ID is still missed if the clocks' error is below the age of that data, and above the age of the ID when the command runs.
With a copy that was over 65 s old and a clock that was 1 minute behind, the command exited with 0, and an ID committed again.
After a restart, that host has the same clock and shard records as a correct one that runs the command a minute earlier. No rule over those inputs can refuse one and accept the other.

**Avoidance.** Run the command on a host with a correct clock, or first start enough nodes for a cluster time.

| Option, not implemented | Limit |
|---|---|
| Raise the horizon automatically once a cluster time is known | The shards serve meanwhile, so an ID can already have committed again. It would also expire the IDs of that interval. A second run of the command does the same. |
| Keep the shards closed until then | That is [the earlier bug](bug-expiry-needs-cluster-time.md): one remaining node cannot serve. |
| Require the operator to confirm the time | It covers every case in which the operator checks, but the documented command would fail with correct clocks. |
| Add a margin | It covers only a bounded error, and keeps the shards closed for as long. |
| Let each node store its last offset from the cluster time, outside the store | It would cover a constant error, but not a new host or a clock that changes at a restart. This is the next attempt. |

**Tests.** `TestReproduction/upgrades/slow-clock-with-old-copy` shows what remains. The partial fix has `TestExpiryRefusesALocalClockBehindTheShardRecords` (mutation `S14.slowClock`),
`TestMinTimeFollowsOnlyAHorizonFromTheClusterTime` (`S14.restoredHorizon`) and `TestReproduction/upgrades/slow-clock-misses-lost-ids`.
That script took any failure of the command for a setup error. It now applies a remedy after this refusal, and then makes the same assertion. It failed without the fix, and passed with each remedy.
