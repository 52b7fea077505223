# Partial partitions

## Problem

Two faults failed transactions for all of their 40 s: a node whose replies to clients were dropped, and one cut link between two storage nodes.
Raft saw a healthy majority in both, so the leader stayed. In the second, an agent could not ask the other node for the status of an orphan, and
its keys stayed blocked.

## Options

| Option | Result |
|---|---|
| Followers count the complaints of clients, and depose the leader | Not built. One badly connected client could move leaders for all, and two clients with different cuts have no common leader. It does nothing for a cut between nodes. |
| A follower forwards every request to its leader | Not built. It is a second forwarding mechanism, and fails if the client reaches no replica. |
| The origin relays through any node that works | Chosen. The relay envelope exists, and clients and agents share the code. |

The origin finds the path with pings, which are envelopes without a body. Copies of requests would not do: a blocked request has no reply on
any path, and a node whose connection has failed receives no requests. The first candidates are the node's Raft peers. With random ones, a single dead
node would make every process connect to all 400.

## Results

`go test ./internal/cluster/placement/placementtest -run PartialPartitions -v` has six processes and four callers. The table has the slowest
call after the fault began, over three runs on a busy machine. Without detours, each case ran into a timeout of 5 s.

| Fault | Slowest call, s |
|---|---|
| A leader's replies to clients, or their requests, are dropped | 0.35 to 0.40 |
| The client's connections to a leader are refused | 0.35 to 0.41 |
| Its handshakes with a leader time out | 0.55 to 0.63 |
| Clients reach none of a shard's replicas | 0.57 to 0.61 |
| A link between two nodes is cut, in one or both directions | 0.83 to 0.90 |

The first version waited for the next retransmission after it had found a detour, and took 2.9 s in the fourth case. A client now retransmits at once.
