# The copy that a shard waits for after `accept-loss`

## Problem

In a model's stress test, two nodes were lost during a rebuild at `--rebuild-mib-per-second 4`. Eleven shards with about 90 MB served only 59 and 69 s after
`accept-loss`. The forced configuration has two voters, one of them empty, so nothing commits until a snapshot has arrived. That snapshot was rate-limited,
and waited for the sender's other transfers. The goal was 10 s.

## Options

| Option | Verdict |
|---|---|
| Force a configuration of one voter | Serves at once, but acknowledges writes on one disk, just after two have failed. `--discard-writes` consents to past losses only. |
| The empty voter acknowledges log entries before it has the snapshot | The entries are on two disks, but only one can apply them: their conditions and the rest of each transaction are in the state. Losing that disk loses them too. |
| Serve only reads meanwhile | An agent takes over by a write, and a leader reads only after a commit of its term. |
| Copy first, as fast as possible | Chosen. |

## Decision

A snapshot is blocking while its receiver votes and the leader has no majority of current voters. That is evaluated on each tick, for any replica count, so it also
covers a lagging voter whose only current peer fails. Such a snapshot has no rate limit at either end, and a window of 8 chunks once its space is reserved. It starts
while the sender has fewer than six transfers, and the others never occupy more than four. Receivers of 0.4.0 already know the flag that lifts the limit.

**So the wait remains, and 10 s holds only for a few GB per surviving node.** At the 215 MiB/s below, which includes the elections, 161 GB would take 12 minutes
(calculated). Each shard serves when its own copy ends.

## Results

Six processes on four shared cores, without load. Two nodes of a group lose power, and one returns empty. The figure is the duration of `accept-loss` for 15 shards.

| Data | Rate limit | Before | After |
|---|---|---|---|
| 90 MiB | 4 MiB/s | 24.0, 23.4, 23.8 s | 1.1 s in three later runs |
| 300 MiB | 128 MiB/s, the default | 3.6 s | 1.4 s (one run each) |

The first version took 4.6 to 4.7 s, alternating with the runs before. Its installations were exactly 250 ms apart: the flag was set only by the next tick, so the first
chunk of each shard still passed the limiter. The effect on the latency of other shards on those nodes was not measured.
