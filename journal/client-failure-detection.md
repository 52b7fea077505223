# When the writer retransmits, retracts and waits

## Problem

Two needs conflict. An attempt whose status shard is cut off blocks healthy keys until it is retracted,
so the writer should give up early. But a Prepare may wait for a long time in a healthy agent, and an
overloaded cluster collapses if every slow request is repeated or retracted.

## Options

1. **Give up when a request has timed out a few times.** Rejected on paper: a Prepare that waits behind
   a guard looks the same as a dead shard.
2. **Count IN_PROGRESS replies as signs of life.** Rejected on paper: an agent that has lost its store's
   quorum still sends them.
3. **Chosen: a probe.** A timeout on a silent shard starts one status query per shard and stripe, which
   needs the store but waits for no transaction. Only an unanswered probe marks the shard down. Requests
   to a down shard are then parked, the probe alone is retransmitted, and no attempt that needs the shard
   is prepared. With the defaults, the retraction leaves 200 ms after the first round was sent.

The probe asks about an ID from 1970, so its reply also carries the cluster time, which corrects the
time in generated IDs.

Later changes to these timings are in `failover-under-load.md` and `node-admission.md`.

## Slow agents

The timeout is twice the mean latency plus four deviations, between 50 ms and 1 s. Latency counts from
the first copy of a request. TCP's rule of discarding such samples would never learn a latency above the
current timeout. A sample is capped at twice the timeout, so one outage cannot disable early detection.

`TestSlowAgentsCauseNoLastingRetransmissions` raises the latency suddenly, for a writer with no history.
A commit needs 4 messages:

| latency | messages of the first commit | of the third |
|---|---|---|
| 80 ms | 7 | 4 |
| 300 ms | 25 | 4 |
| 900 ms | 55 | 4 |

The first commit's count includes the probe, which is retransmitted at a fixed interval and shared by all
calls. Each retraction doubles the time that the next attempt gets, so a slow shard cannot prevent a commit.

## Bound

Calls that wait for a dead shard would fill `MaxInFlight` and refuse healthy calls: 5% of 50,000 calls/s
for 10 s is 25,000. So parked requests may take half of it, and further ones fail at once.
