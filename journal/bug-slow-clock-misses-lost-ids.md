# After an accepted loss, one slow clock lets an earlier ID commit again

State: open.

Found by a model reviewing [the expiry without a cluster time](bug-expiry-needs-cluster-time.md). Of three agent hosts, the first had a clock that was 2 minutes behind, which the cluster tolerated.
etcd returned to a copy that was about 25 s old, and the other two hosts failed. The operator ran `accept-loss --store 2 3` on the first host. The command warned only that it was waiting, and exited with 0.

One acknowledged ID then settled as `aborted`, and another committed a second time. The manual promises that both are expired. It happened with and without a restart of the surviving agent. With a correct clock, both were expired.
Release 0.5.0 expires no ID after a loss.

**Cause.** Without a cluster time, lossHorizon is the greatest of the command's clock and the agents' estimates. Here one clock gives both. The stored idHorizon raises the estimate only to about the time of the copy, and the lost IDs are later.
The fix's argument names this case, and equates it to a majority with wrong clocks. But one wrong clock suffices.

**Avoidance.** Run the command on a host with a correct clock, or first start enough nodes for a cluster time.

**Options, none tried.** No remaining process knows the correct time, so a margin covers only a bounded error, and keeps the shards closed for as long.
The command could instead require the operator to confirm the time. It could also refuse when a stored idHorizon shows that its clock is behind, which would have caught these runs.

**Test.** `TestReproduction/upgrades/slow-clock-misses-lost-ids`.
