# After an accepted loss, a majority of slow clocks lets an earlier ID commit again

State: open.

Found by the model that fixed [the case of one slow clock](bug-slow-clock-misses-lost-ids.md). etcd returned to a copy that was over 65 s old. Two of three agent nodes restarted, as after a reboot, with clocks that were 1 minute behind.
`accept-loss --store 3` exited with 0. An ID from a few seconds earlier settled as aborted, and another committed again.

**Cause.** Those clocks set the [cluster time](../docs/internals/network.md#cluster-time), and lossHorizon follows it. The one clock of a one-node cluster is such a majority.
A remaining agent prevents it, within the limit for future IDs, if its host [has not rebooted](bug-cluster-time-step-misses-lost-ids.md), or if it has [saved the time of the lost commits](bug-slow-majority-after-reboot.md).
The second condition fixes the run above. The bug remains for replaced hosts, for those that were down during the lost commits, and for rebooted nodes of the built-in store.

**Why no rule ends the remainder.** A caller's ID has only a time and random bits. Once its records are lost, only its time separates it from a new ID.
Take a second run with correct clocks, in which the loss occurs a minute earlier, and a caller creates the same ID after the command. The rebooted hosts have the same clocks and the same store in both runs.
They must accept the ID in the second run, so they accept it in the first.
That argument needs hosts without a record of the lost commits' time. A node of the built-in store could have one in its data directory, if it ran but was cut off. That was not built.

**Avoidance.** Compare the hosts' clocks with a reference before you accept a loss. After correcting them, run `accept-loss --discard-writes` without node IDs.

**Test.** `TestReproduction/upgrades/slow-majority-misses-lost-ids` is expected to fail. It deletes the saved times.
