# The cost of a leader handover

## Problem

On machines, a second with a planned handover had a commit p99 of 390 to 710 ms. A 400-node cluster had two handovers a second.

## Method

Three local nodes with 15 shards delayed each message by 0 to 3 ms when sending and again when receiving (`set-faults`). They ran `bench --workload boards --keys 20000 --rate 2000`
for 24 s, with their data in memory. A temporary patch handed over one shard every 3 s, and logged the steps of each handover and the duration of each call.
The machine was shared, so the shares below are more reliable than the times. Each column is one run.

## Where the time went

| Step | Ends after, median |
|---|---|
| The old leader finishes its store requests | 12 ms |
| The successor is elected | 26 ms |
| It applies an entry of its term | 37 ms |
| Its agent has read and written the shard record | 51 ms |

The shard was out for 51 ms, but a commit that met it took 247 ms at the median, against 41 ms otherwise.

1. Both leaders answered `NOT_OWNER` at once. After three such replies a client marked the shard down, retracted its attempts, and resumed gradually.
2. The old leader dropped its requests in progress without a reply.
3. The successor's clock started 0.7 to 1 s ahead, and guards last 0.4 s. That aborted conditional commits on *other* shards. This cost does not shrink as the cluster grows.

## Changes

*Hold*: both leaders [queue the requests](../docs/internals/network.md#handovers), and the old one redirects those in progress too. A node that is closing waits until it knows the successor.

*Announce*: the agent gets 0.75 s of notice, and uses a quarter of CeilingLookahead. Its guards end at the ceiling, but last at least 100 ms. Only durations change, so no safety rule does.
The simulator announces handovers at random.

| Commits | Before | Hold | Hold and announce |
|---|---|---|---|
| On the shard, started in the first 60 ms: p50 / p99, ms | 247 / 621 | 85 / 204 | 60 / 99 |
| The same: parked; retried | 99%; 50% | 0%; 17% | 0%; 0.8% |
| On the shard, in progress at the start: p50 / p99, ms | 160 / 476 | 79 / 257 | 85 / 148 |
| On other shards, started in the first 60 ms: retried | 8.3% | 9.1% | 0.7% |
| All in the second of a handover: p99, ms | 309 | 133 | 79 |
| All in other seconds: p99, ms; retried | 116; 0.7% | 178; 0.7% | 60; 0.6% |

A second run of the last column had 55 / 178 ms in the first row, and a p99 of 86 ms in the second of a handover, against 82 ms otherwise.

[Under the full load](many-clients-at-full-load.md), the remaining jump still aborted thousands of attempts. A handover now waits until there is none, also off a slow node.

## Not done

- **Announcing every handover.** A slow node would be left 0.75 s later, and the balancer's steps were tuned without that delay. It and a closing node hand over several shards at once, which share one jump.
- **Lowering the stored ceiling at the handover.** It needs no notice, but changes O2, and an outstanding guard still forces a jump of 0.4 s.
- **Fewer steps.** Each is a round trip of about 10 ms here. The drain could overlap the transfer.
- **Changing the client.** With the hold it parks nothing, so its handling of real outages is unchanged. Its credits were not examined.
- A measurement on separate machines, or with relays.
