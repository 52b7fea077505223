# Queueing without a guessed normal latency

This amends [reported queueing](reported-queueing.md) and replaces [the service time of syncs](sync-service-time.md).

## Problem

A shard reported the excess of its store latency over a normal one, which it guessed from history. [A gradual slowdown](bug-gradual-slowdown-refuses-calls.md) counted as a queue for a minute,
and a long overload became normal for seconds at a time. History cannot tell them apart: in both, the requests in progress equal the rate times the latency.

## Design

The store measures what a request needs without a queue, and the shard subtracts twice that (`delay.ServiceTimes`).

| Part | Measurement | What keeps a queue out of it |
|---|---|---|
| Sync | The latest one. Before, it was the least of three, which reported the first two slow syncs as a queue. | Its size at 16 MiB/s is subtracted, and at 256 KiB/s above 250 ms. |
| Disk read | The latest batch of cache misses | A full batch counts as 0. |
| Link | The least round trip of the last 40 to 80 ms, up to 250 ms | See below. |
| Outside store | The least duration of its small calls in that time | Calls grow with the load, and the wait for a free worker is not included. See below. |
| Processors | The mean delay of a node's last 8 ticks without the longest. Frames carry it. | Twice the wait of each node is subtracted from its syncs, disk reads and round trips. |

A leader takes the fastest quorum of its live voters. A link or a server has a queue of its own, which these times include. Its latency then keeps growing, so from an excess of 350 ms the node ignores them, until the excess has stayed below 20 ms for 10 s.

`delay.Base` still assumes that a lasting latency is normal where nothing measures it: in clients, in that state, beside nodes of earlier releases, and for an outside store, whose writes also wait for the state file.
It now takes the least latency of the last 2.5 to 5 s instead of the whole slow period. It also makes the assumption at once if half as many requests in progress see the same latency.

## Measurements

Real processes on three cores of a busy host, one run each unless stated. Three nodes, and 600 calls/s.

| Slowdown of the round trip | Before | Now: refused |
|---|---|---|
| Between nodes, 2 to 150 ms in 2 s, and in one step | 65 to 90% for 50 s; half in one control | 0; the report stayed below 7 ms |
| The same to 200 ms in 0.5 s; to 150 ms in 5 s with 16 clients | Three quarters for over 60 s | 0; 0 |
| To PostgreSQL, 0 to 120 ms in 2 s, at 400/s | About 75% until the end of the run | 0 |
| To etcd, 0 to 100 ms in 2 s, at 300/s | Not run | 0 |
| From the client, to 200 ms in 2 s | 2,189 calls | 0 with the change of `delay.Base` alone; [242](bug-client-link-slowdown-refuses-calls.md) in 1 of 6 runs with the later admission |
| The same in one step; in 0.5 s with 16 clients | Not run | 0; 0. Some calls waited for 2 s. |

| Real overload | Before: done per second; commit p50 in ms | Now |
|---|---|---|
| Three nodes on one core, 12,000/s | 4,155-4,298; 86 | 4,468-5,382; 79-102, in two runs. The mean service time was at most 2 ms. |
| PostgreSQL on a third of a core, 4,000/s | 1,145-2,398; 112-477 | 1,921-2,771; 103-187 (cf9f743b) |
| etcd on a third of a core, 4,000/s | 486-658; 112-158 | 706-972; 111-172 (9925c2c4) |
| Links of 300 kB/s, 600/s | See [its entry](bug-saturated-link-times-out.md) | |

## What failed

| Attempt | Result |
|---|---|
| **Wrong guess:** a small call shows the service time of any store (cf9f743b). | True of PostgreSQL. A saturated etcd delays small calls as much as large ones, so the report stayed near 20 ms, and commits took 1.3 to 2.9 s instead of 0.12. |
| **Wrong guess:** a cap of 400 ms bounds the queue that a link hides (cf9f743b). | Links of 300 kB/s fell to 1 call/s, against 228 before. |
| Each shard detects saturation by itself | One of two such runs still fell to 10 calls/s. A new leader starts without that state, so the node now shares it. |
| The kernel's round-trip time, not built | It ends at a proxy, and also includes the queue of a link. |
| Subtract the bytes in flight at a fixed rate, as for syncs; not built | A distant link at any higher rate would count as saturated. |
