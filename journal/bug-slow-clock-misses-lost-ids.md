# After an accepted loss, one slow clock lets an earlier ID commit again

State: fixed.

[A majority of slow clocks](bug-slow-majority-misses-lost-ids.md) still can.

Found by a model reviewing [the expiry without a cluster time](bug-expiry-needs-cluster-time.md). Of three agent hosts, the first had a clock that was 2 minutes behind, which the cluster tolerated.
etcd returned to a copy that was about 25 s old, and the other two hosts failed. The operator ran `accept-loss --store 2 3` on the first host. The command warned only that it was waiting, and exited with 0.

One acknowledged ID then settled as `aborted`, and another committed a second time. The manual promises that both are expired. It happened with and without a restart of the surviving agent. With a correct clock, both were expired.
Release 0.5.0 expires no ID after a loss.

**Cause.** Without a cluster time, lossHorizon was the greatest of the command's clock and the agents' estimates. Here one clock gave both. The stored idHorizon raises the estimate only to about the time of the copy, and the lost IDs are later.

**First attempt.** The command refused a clock that was over 2 s behind the time that idHorizon implies. That bound is only as recent as the remaining data.
With a copy that was over 65 s old and a clock that was 1 minute behind, the command exited with 0, and an ID committed again. The attempt also [refused a correct clock](bug-raised-retention-refuses-correct-clock.md).

**Fix.** The command never relies on one unverified system clock.

- A node keeps its *extrapolated time*: its last cluster time, plus the monotonic time since. A small file passes it to the next process, as an offset from the host's uptime, with the boot ID.
- Without a cluster time, an agent's estimate is at least that time, and lossHorizon is at least that of every shard.
- If no shard has either time, the command exits with 1. The operator starts more nodes, or checks the clock and adds `--trust-local-clock`. The first attempt's check still applies to that flag.

**Safety.** An ID that was not ahead of the cluster time has a time below the cluster time at the loss. The extrapolated time continues that same time, whatever the host's system clock shows, also [across a step back](bug-cluster-time-step-misses-lost-ids.md), and is read after the resumption. So lossHorizon is above the ID.
The agent bounds future IDs by the estimate that it reports, as before. The refusal precedes every request that stores a horizon or opens a shard, so it leaves the state of an interrupted command.
If the monotonic clock has stopped, as in a suspension, the command's own clock still bounds the horizon from below.

| Rejected option | Reason |
|---|---|
| Store the offset from the system clock, and use it after a reboot too | The clock can change at a reboot, and no node can notice that. |
| Raise the horizon once a cluster time is known | The shards serve meanwhile, so an ID can already have committed again. |
| Always require a cluster time, or the flag | That is [the earlier bug](bug-expiry-needs-cluster-time.md), and operators would pass the flag on the slow host too. |
| Add a margin | It covers only a bounded error, and keeps the shards closed for as long. |

**Cost.** If the remaining hosts have all rebooted, or have just been upgraded, and are too few for a cluster time, the command needs the flag even with correct clocks. Such a host has the same inputs as one whose clock is behind.
With a slow clock, the command waits for its error: 61 s for 1 minute. A node writes the file at its first cluster time, after each drift of 250 ms, and [regularly](bug-slow-majority-after-reboot.md). The reply to the expiry has one more field.

**Tests.** `TestReproduction/upgrades/slow-clock-with-old-copy` failed before the fix. It passes, and so do `slow-clock-misses-lost-ids` and, with each remedy, `slow-clock-after-reboot`, which simulates the reboot by another boot ID in the file.
Their shared script recognizes either refusal, and its remedy now has the flag. Its assertions are unchanged.
The detectors of the mutations `S14.unverifiedClock`, `S14.extrapolatedTime`, `S14.reboot` and `S14.slowClock` fail without their clauses.
So do `TestExtrapolatedTimeBoundsIDsIfTheOwnClockIsBehind` and `TestRestartedNodeWithoutPeersHasAnExtrapolatedTime`.
