# Moving only the leaders out of a zone

## Problem

In a model's stress test, 3% packet loss in one zone raised the p99 of all commits from 35 to 817 ms, and its ten leaders were still there after 60 s.
The operator's only means was `drain`, which copies all of the zone's data.

## Options

| Option | Why not |
|---|---|
| The command asks each leader to hand over once | The preferred replica takes the shard back after a second. |
| Only reorder the replicas in the table | The load policy refuses a return to a busier node, and moves leaders to the idle zone. |
| Only a rule in the store | Nothing spreads the leaders evenly over the other nodes, and new clients first ask the avoided zone. |
| Avoided replicas never campaign | The loss of a preferred zone would stop every shard. |

## Decision

The table has one optional `leader_policy`: a zone, and whether it is preferred. The change that sets it also reorders the replicas, so a shard needs one handover.
The store receives only a list of avoided nodes per shard, and knows no zones:

- An avoided leader announces a handover to a fit assigned peer, whatever the load. It does not wait for the preferred replica, which may be down.
- A leader refuses an avoided node's request, since that node has an old table. Load balancing skips such nodes.
- A leader that closes, or whose disk stalls, picks an avoided successor only if no other is fit. After a crash, avoided replicas campaign last.

None of this affects who may vote or win, so safety is Raft's. The campaign order is a rank, so failover is no slower if all followers are avoided.
A controller of 0.4.0 would undo the order, so the command needs cluster version 5.

`--wait` after `--reset` cannot require the preferred leaders, since load balancing may keep one elsewhere for good. It requires half of each zone's share.

**Limits.** With `--to-zone` and three zones, a slow node keeps its leaders. A leader that sends a snapshot moves afterwards, because a handover restarts the copy.
The effect on the packet loss above was not measured.

## Results

Six processes on four shared cores, 30 shards, and checked `boards` at 3,000/s. One run of 218,711 transactions had no failed call and no violation.

| Step | The command waited | Leaders by zone | Commit p99 of the worst second |
|---|---|---|---|
| Start | | 10, 10, 10 | 186 ms |
| `--from-zone a` | 1.2 s | 0, 15, 15 | 209 ms |
| Zone a is killed, and returns | | 0, 15, 15 | 74 ms, 251 ms |
| `--reset` | 2.9 s | 8, 12, 10; later 10, 10, 10 | 442 ms |
| `--to-zone b` | 1.1 s | 0, 30, 0 | 213 ms |
| Zone b is killed | | 6, 0, 24 | 637 ms |
| It returns | | 0, 30, 0 | 256 ms |
