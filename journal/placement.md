# Placement of shard replicas

## Problem

The target is 400 nodes and 2,000 shards. Raft messages coalesce per peer, so the number of peers of a node sets the
number of heartbeats and writes to sockets. Placement must also work for 4, 5 or 7 nodes, and it must never change
under stored data. The figures below are calculated or come from `placement_test.go`; no option was load-tested.

## Options

| Option | Peers per node at 400 nodes, 2,000 shards | Balance | Drawback |
|---|---|---|---|
| Independent replicas per shard (rendezvous hashing) | up to 30 (15 replicas, 2 peers each) | statistical: 5 leaders per node on average, standard deviation 2.2 | little coalescing; 2,000 triples of nodes can each lose a shard |
| Ring: shard s on nodes s, s+1, s+2 | 4 | exact | 400 triples; zones depend on the order of nodes |
| Fixed groups of three (chosen) | 2, or 3 in the one group of four | exact | a dead node's load moves to only two nodes, which then lead 50% more; a rebuild has two sources |

Fixed groups have 136 triples that can lose a shard (132 groups of three, and 4 in the group of four).

## Details

- Nodes are sorted by zone and dealt to groups in turn. The same order assigns leaders, so an incomplete last round
  touches every group once before any twice. Filling one group after another would give some nodes three more
  replicas than others. The test checks 11 node counts with 7 shard counts each: leaders differ by at most 1, replicas by at most 2,
  and both by 0 when the shard count is a multiple of the node count.
- A remainder of one or two nodes enlarges groups to four or five, with a ring inside the group.
- Placement is computed, not listed in `cluster.yaml`. An edit of `shard_count` or of the node list would therefore
  move shards to nodes that have no data for them, and those would answer "absent". `GetFingerprint` hashes the
  result, data directories and handshakes compare it, and a test pins its value.
- This function is now the first version of a stored table: see [membership.md](membership.md).
