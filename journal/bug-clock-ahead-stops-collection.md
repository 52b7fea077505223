# Clocks that were ahead stopped the collection of status records

State: fixed.

A model found three faults among the manual's limits, and showed them in the simulation.

**Collection stopped.** A majority that starts with clocks ahead moves idHorizon there. After their correction new IDs were issued just above idHorizon, which stood still until real time reached it.

An agent whose idHorizon is more than twice the future tolerance ahead now raises a *minimum ID time* to idHorizon plus the retention. Gossip spreads its maximum, it advances at half the rate of
monotonic time, and idHorizon trails it. idHorizon still never decreases, so no ID commits twice. `TestCollectionResumesAfterClocksThatWereAheadAreCorrected` failed before.

| Rejected | Reason |
|---|---|
| Lower idHorizon | A collected ID could commit again. |
| Each shard advances by itself | Shards drift apart by their outages, and then refuse each other's IDs. |
| The mean of the cluster time and a fixed later time | Clocks that are *behind* look the same, and their correction would move idHorizon years ahead (`TestClocksThatWereBehindLeaveNoLeadOfTheIDTime`). |

**Cost:** IDs from callers' own clocks are refused for twice the clock error instead of once. A smaller lead still pauses collection, for at most 20 minutes plus the retention.

**An agent without a cluster time accepted any future ID.** It now bounds IDs by the later of its node's own estimate and the time that its idHorizon implies.
`TestAgentWithoutClusterTimeRefusesAFutureID` failed before. The simulation no longer skips ahead to such IDs before it checks collection.

**Such a start expired the IDs that were in use.** No node can tell it from a restart after a long outage, so both now get the same treatment. After a jump of more than 30 s, idHorizon advances by
elapsed time for one retention period, and only then follows. The shard record holds the end of that period, so takeovers do not restart it. Clocks that are corrected by then leave idHorizon unaffected.
Meanwhile replies correct the writers whose IDs the jump would expire. `TestStartWithClocksAheadExpiresNoRecentID` failed before.

**Cost:** after an outage of more than 30 s, old IDs and their status records stay for up to one more retention period. A smaller jump still shortens the retention by its size.
