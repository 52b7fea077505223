# Every shard spans the zones, at any node count

## Problem

A model's stress test created clusters whose node count is no multiple of three. With zones of 134, 133 and 133 nodes, and equally with 4, 3 and 3,
ten shards had two replicas in the largest zone. Shard 0, which hosts the controller, was one of them, and `node wait-balanced` printed "balanced".
Without that zone, 62% of the calls failed on 10 nodes and 10% on 100; the calculated figure for 400 is 2.8%.

The initial placement rotated through a group of four nodes regardless of zones, and the planner never changed version 1 of the table.

## Options

| Option | Why not |
|---|---|
| Correct the function in place | Data directories and handshakes hold its fingerprint, and every client of 0.4.0 computes it. |
| Keep the function, and let the planner repair new clusters too | They are exposed until then, and one node of 400 ends with 12 Raft peers. |
| Leave the extra nodes empty | Wastes up to two nodes, and does not cover other zone sizes or five replicas. |
| A new `format_version` for every new cluster | Clients of 0.4.0 would refuse files whose placement was already right. |

## Decision

**New clusters.** `init` computes both functions, and writes `placement_version: 2` only if the new one has fewer pairs of replicas that share a zone.
The number of such pairs is the rule for any replica count: it is least at 1, 1, 1 and at 2, 2, 1.

The new function first gives each zone a quota of replicas. It then gives each node, zone by zone, a range of consecutive shards, and wraps around. A
zone with at most k replicas per shard on average so has at most k of any shard. Each zone starts with the ranges of the mean length, which then coincide.

| 400 nodes, 2,000 shards | Shards that one zone stops | Replicas per node | Leaders per node | Raft peers |
|---|---|---|---|---|
| Version 1 | 10 | 15 | 5 | 2 or 3 |
| Version 2 | 0 | 15; ten nodes 14, ten 16 | 5 | 374 nodes have 2, 18 have 3, 8 have 4 |

**Existing clusters** keep their function and fingerprint. The planner now takes its zone step on version 1 too, with ordinary moves, which nodes of 0.4.0
understand. In the planner's model, 400 nodes need 18 moves, and 401 need 26. A table that spans the zones still stays at version 1.

**The capacity limit stays.** No node gets more than about twice the mean for the sake of zones. Otherwise one mistyped zone among 400 nodes would put
2,000 replicas on one machine. The remaining shards are reported, and `wait-balanced` fails at once instead of waiting for a move that cannot start.

**Reports.** With two zones, one always has a majority, so a report of that could never be cleared. Only a shard entirely in one zone is reported there.
A node without a zone shares no failure domain. Dead nodes still count as members of their zone, so the report appears when a whole small zone has been
rebuilt elsewhere. Agent nodes need no majority, so a cluster with an outside store keeps version 1 and reports nothing.

**Cost.** `init --cluster-id` cannot know which release created the cluster. For an older one with uneven zones, the nodes refuse the new file and name
`placement_version`; deleting that line resolves it.

## Results

Ten processes in zones of 4, 3 and 3, on four shared cores, with 50 shards and checked `boards` at 1,000/s. One run each; no check found a violation.

| Scenario | Before | After |
|---|---|---|
| New cluster, the largest zone loses power | 10 shards down, 62% of the calls fail | No shard down, no failed call |
| Created by 0.4.0, upgraded node by node, then the same loss | 10 shards down | 14 moves, finished 3 s after the last restart; no shard down |

In the last run, 2 of 47,898 calls were refused as overloaded, about 20 s after the repair, while unit tests used the same cores.
