# Routing: finding a new leader

## Problem

A killed leader resets its connections, but a paused or partitioned one is only silent. Until their election ends,
its followers keep naming it in `NOT_OWNER` hints. A router that follows each hint sends the request back to the
silent node, and finds the new leader only after one more retransmission timeout, which has doubled by then.

## Options (only the last was built)

1. Move to the next replica on each timeout. With a thousand requests timing out together, the target is arbitrary.
2. Wait for the transport to declare the peer dead. That takes 3 s, several times an election.
3. Send each retry to all replicas. It triples the load exactly when a leader is slow from overload.
4. **Suspect the silent target.** A timeout counts only if the node has answered nothing, for any shard, for 50 ms.
   Requests then poll a live replica, hints to the suspect are ignored, and the suspect gets one copy per 10 ms, so
   a wrong suspicion costs one round trip.

## Result

Three storage processes, one library client, one read issued right after the fault, load average about 110 on 32
cores. "Serving" is when status polls (a new connection each, 3 ms apart) first saw the new agent ready.

| fault | serving after (ms) | read finished later by (ms) |
|---|---|---|
| SIGKILL | 852, 511, 533, 479 | 10, 13, 15, 21 |
| SIGSTOP | 535, 802, 536, 541 | 31, 34, 43, 54 |
| SIGTERM (read issued after 20 ms) | 32, 28, 26, 34 | -1, 0, 0, -3 |

The election timeout dominates. Failover under high load is not measured: the one attempt was saturated before its
first fault.
