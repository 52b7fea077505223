# Clocks that were ahead stopped the collection of status records

State: open after an attempt.

A model found three faults among the manual's limits, and showed them in the simulation. Two are fixed.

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

**Open: such a start expires IDs that are in use.** No node can tell it from a restart after a long outage. Their outcome is then unknown, never wrong.
Left to try: advance idHorizon only by monotonic time for one retention period after a node's start. `TestStartWithClocksAheadExpiresNoRecentID` is expected to fail.
