# Gossip and cluster time

## settledTs

Deleting a status record needs a copy of each written shard's settledTs and exceptions. Polling between shards is
quadratic, and a broadcast between 400 nodes is 160,000 messages per cycle.

Push-pull with uniformly random peers converges quickly, but would eventually open a TLS connection between every
pair of idle nodes. So a node picks two peers per round among those at a power-of-two distance on the ring: 18 of 400.
In the seeded simulation (`TestCopiesAndTimeReachEveryNode`, 30 shards, immediate delivery) all copies reach 6 nodes
in 2 rounds, 400 in 5, and 400 with 30% loss in 7. Uniform peers were not measured, and neither were 400 processes.

A request carries every copy, since nearly all change between two rounds and a digest would be almost as large.
Copies are ordered by (epoch, sequence), because exceptions change while settledTs stays the same. Merging two
copies field by field could pair a newer settledTs with an older list, and delete a record that is still needed.

## Cluster time

idHorizon cannot move back, so one moment of a wrong clock could refuse every ID for a year.

| option | fails when |
|---|---|
| the leader's system clock | that clock is wrong |
| median of system clocks | a bad time server steps all of them |
| start time plus monotonic time | it drifts forever, and a corrected node stays wrong |
| median of estimates that slew at 1%, or step when peers confirm (chosen) | a majority starts with the same wrong clock |

Two details came from working through the three-node case. With one node down and one wrong, the two estimates have
no majority: the later one would expire live IDs and the earlier one would refuse new IDs as from the future, so the
time is reported as unknown. And nodes send their own estimate, not their median, or one clock would count several times.
