# Membership: the placement table, its controller and the planner

## Problem

Placement was a function of `cluster.yaml` ([placement.md](placement.md)), so no node could join or leave, and a dead node's shards
stayed at two replicas until an operator acted. With 400 machines one is always dead. Requests must not depend on the new
metadata, nothing may grow with the square of the node count, and an idle node has 2% of a core.

## Where the table lives

These options were compared by reasoning; only the chosen one was built.

| Option | For | Against |
|---|---|---|
| One key of an ordinary shard, changed by CAS (chosen) | No new replicated component. Two controllers cannot fork it. The shard moves like any other. | No changes while that shard is down |
| A Raft group of its own, or etcd | Isolated from load | A second membership problem, and one more thing to operate |
| No table: each group's Raft configuration is the truth, spread by gossip | No central state | No place for "drain node 3" or a cluster-wide limit; concurrent planners choose the same targets |

The table is only advice. The shard's leader decides when its group changes, and the protocol tolerates a request to any node, so
a stale table costs redirects. That is why it can spread lazily, and why its cache is written asynchronously.

Version 1 is never stored. A cluster that never changes has no table in its store, and the planner leaves it alone: the
initial function allows replica counts that differ by 2, and an upgrade must not start moving data.

A new version is flooded as a number to the 2 log2(n) gossip neighbors, which then request it from one sender. Pushing the
table from the controller would cost it 400 copies per version. Clients are told the version beside a redirect, so a client fetches only
when its table has misled it.

## The planner

`go test -v ./internal/cluster/placement -run LargeCluster` prints these figures: 399 nodes in 3 zones, 1,995 shards, 2 Raft peers per node at the start.

| Step | Moves | Peers, mean / max: plain greedy | With reserved moves (chosen) |
|---|---|---|---|
| One node dies | 15 | 2.15 / 16 | 2.15 / 16 |
| A node joins its zone | 15 | 2.00 / 2 | 2.00 / 2 |
| 30 nodes join | 399 | 5.46 / 28 | 2.21 / 8 |
| Then 40 nodes die and join in turn | 13 in the last step | 5.95 / 26 | 3.46 / 14 |

Replica and leader counts differ by at most 1 after every step. Each step moves only what the departed node held or what the new ones receive.

- **A dead node's replicas scatter** over the 15 least loaded nodes. Giving them all to one node would keep the group of three, but double that node's
  disk and load. The scattered replicas are exactly the ones that a new node takes next, because their holders are the most loaded, so the group forms again.
- **Wrong guess: a peer term in the greedy cost is enough.** It is for one move at a time. With concurrent moves, the shard that a second new node
  should share with the first is still moving, so it took another, and new nodes ended with 28 peers. Now the planner may choose a moving shard and
  reserve it for the rest of that plan; the target waits. The move count is the same.
- **Zones come before balance, up to twice the mean.** Without that cap, the first node of a new zone would receive a replica of all 2,000 shards.
- **Leaders** are balanced by shifting one leadership along a chain of shards, and only when nothing moves.
- **Moves from a dead node ignore the limit of 2 per target.** A restarted replica waits for every voter, and the store demotes a dead voter only
  once its move has started. The byte rate still applies.
- **A shard without a quorum takes no slot.** Otherwise one dead node and one restart in its group would hold 15 of the 16 slots, and block every other rebuild.

## Failure detection

The controller probes the nodes: n messages per interval, on one node. Its clock counts its own ticks, so after a pause it does not find
everybody dead. A wrong verdict is safe, and costs only copying. The guard against a partition is a count: more than max(2, 10%) of the nodes out of service suspends
the automatic rebuild. A rate limit alone would spend a long zone outage copying a third of the data into the other two zones.

Idle CPU of 150 nodes with 750 shards over 30 s, in percent of a core. The machine was oversubscribed by other work, so only the differences mean much.

| Probe interval | Median node | Controller |
|---|---|---|
| 5 s | 1.44, 1.24 | 2.11, 1.89 |
| 20 s, at once after a connection failure, and written inline (chosen) | 1.70, 1.51 | 2.08, 1.79 |

The controller's surplus fell from about 0.65 to about 0.33; in proportion that is 1.7 against 0.9 at 400 nodes (calculated). In the same cluster, with a dead node timeout of 5 s and no data, the replicas of 4 killed nodes,
the controller among them, were rebuilt 11 and 12 s after the kill.

## Under load

A cluster that the first release had created, with 6 nodes and 30 shards, ran `bench --workload boards --keys 100000 --rate 3000` for 60 s on the same
oversubscribed machine. Meanwhile all 6 nodes restarted in turn, 3 were added (balanced after 6 s), one was removed (2 s) and one was killed. None of 183,583 transactions failed, and
the checker found no violation. This is one run. The worst second had a commit p99 of 654 ms, against about 100 ms with nothing moving.

## Bugs met

- The table's first key, `p`, lay in the range of pre-image records. The agent of shard 0 then refused its first scan after every change of leader. The crash tests found it at once.
- `wait-balanced` returned success 4 s after a node was killed, before the controller had noticed. It now also asks the nodes.
- A removed node learned of its removal only at its next poll, because no member contacts it any more. The controller now sends it the table first.

## Open

- Empty disks cannot distinguish a new cluster from a forgotten one. The comparison with seeds and neighbors narrows that, and a file with only seeds closes it. A delay at
  every first start would have made a guarantee depend on a clock. An explicit bootstrap command would close it too, but would break the documented start. [bootstrap.md](bootstrap.md) has the later fix.
- With a load average of 560 on 32 cores, one commit in the rolling restart test took 16 s. With servers built with `-race`, on the same machine, six of the
  process tests failed (no data race and no violation was reported), five of them on timeouts. The probable cause is contention, not membership: with no change at all, that build
  has a commit p99 of 10.5 s at 300 transactions/s on the tests' 500 keys, against 82 ms for the plain build.
- The sixth failure, the partition test, cut off its three nodes one request at a time, seconds apart on that build, and the first was rightly marked dead. The test now
  cuts the controller off from all three at once. A real partition that grows more slowly than the dead node timeout also starts a few rebuilds before the guard holds.
- The tests' load was an open loop with no bound, which asserted a speed: on two shared cores under `go test -race`, with five clusters at a time, four tests timed out.
  It now keeps at most 16 transactions in progress per interface.
- The crash tests at first had 0.75 MiB per shard, which is one snapshot chunk and escapes the rate limit. A move took 0.4 s, and 3 of 15 kills came after its end. They now have 2.25 MiB.

## The default rebuild rate

It began at 64 MiB/s. The sizing for 20 TB showed, by calculation, that a rebuild at that rate restarts forever under peak load, because the sender's log
passes its bound first. A shard would then keep two replicas with no error. The default became 256 MiB/s, and after a
[measurement under load](failover-under-load.md#8-the-rate-of-a-rebuild) 128 MiB/s with half as many snapshots at a time. The first release had no limit.
