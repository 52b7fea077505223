# The cost of a transaction on two-core machines

## Problem

The target is 750 `boards` transactions/s on each of 400 two-core VMs, with p99 at most 100 ms. At 250/s a node already used half a core.
In a large cluster it gets about 4,500 requests and 2,000 Resolves per second from dozens of clients, and almost none share a packet.

## Method

Twelve two-core storage VMs and three or four four-core load VMs. A temporary patch made each client spread its frames over 15 to 33 connections per
node, which gives a node the 60 to 100 connections of the large cluster. The VMs share their hosts, and their network is a tunnel that runs on their own cores.

Separate runs differed by more than most changes. So another patch switched parameters every 3 s in all processes at once, and each figure below is the median of
the per-second p50 and p99 of commits, in ms, over at least four turns of one run. Those patches were not kept. Two figures are two clusters.

## Where the time goes

| Finding | How we knew |
|---|---|
| A node is saturated at about 1.35 busy cores | The host then measured 100% of two cores: it charges its own work for the VM to the same quota. A read round took 8.5 ms instead of 2.6. |
| A packet costs about 50 µs in the guest, besides Jubilee's own system call | The tunnel's threads used 0.64 cores for 12,500 packets/s. That is as much as the whole storage process. |
| Rounds fill the processor at any rate | At 25 transactions/s a node made 200 syncs/s and used 0.55 cores. At 450/s, without a long pause, 1.39. |
| A sync costs 0.5 ms or more | With the data in memory instead of on a loop device, a node used 1.07 cores instead of 1.43. |
| The first use of memory costs 9 ms per 2 MiB | A loop that touches new pages. We now touch 4 GiB on each VM before a run. |

The storage process's profile is flat: agents 30%, the Raft loop 26%, reading 17% and the log 16%, with a third of it all in system calls.

## What each change gains

| Change | Rate per node | Without | With | Kept |
|---|---|---|---|---|
| Pause of 6 ms between Raft rounds, instead of 3 | 450 | 37/104; 46/120 | 35/71; 46/107 | Yes, up to 8 ms |
| 9 ms instead of 6; 12 ms instead of 9 | 600 | 56/192; 54/158 | 54/158; 55/159 | |
| Syncs at least 6 ms apart | 600 | 54/158 | 54/110 | At the longest pause |
| The same | 550 | 38/86; 39/82 | 42/83; 45/83 | |
| Resolves wait for another frame | 450 | 42/104; 52/119 | 37/104; 46/120; 7% fewer packets | Yes |
| One poller with rounds of 1 ms (separate runs) | 750 | 89/281; 0.66 cores | 80/205; 0.57 cores | Yes, 2 ms |
| Rounds of 3 ms instead of 1 | 600 | 54/158 | 55/133 | |
| Input stays in the socket until more arrives (separate runs) | 600 | 12,600 packets/s; 27,100 in a client | 10,800; 22,800 | Yes |
| `TCP_QUICKACK` off before each read | 750 | 15,600 packets/s | 15,600 | No |
| A client polls in rounds, and writes to each node at most every 3 ms or so | 450 | 37/104; 46/120 | 39/86; 53/134 | No |
| It spaces only its writes to hot nodes | 320 | 15,200 packets/s on the hot node | 14,100, with the same latency | Yes |
| The leader's sync waits for one as a follower | 550 | 38/86; 39/82 | 39/108; 40/82 | No |
| `GOMAXPROCS=1` | 550 | 42/83; 45/83 | 46/114; 47/107 | No |
| Timer slack of 1 ms for the runtime's monitor thread | 550 | 42/83; 45/83 | 40/83; 42/74 | No: it needs privileges |
| Nice 10 | 550 | 42/83; 45/83 | 42/79; 43/82 | No |

With the long pause, spaced syncs, the poller and deferred Resolves, both clusters held 550 transactions/s per node at 42/83 and 45/83.
At 750/s, the code without them gave 149/558, and an early version with them 80/205. [scaling.md](scaling.md) has the runs of the released code.

I expected pauses to trade latency for processor time. They lower the latency too, because the tunnel competes for the same cores.

The long pause needs at most four cores and rounds above 0.67 ms. The rest needs 32 connections. So neither applies to a six-node cluster on a 32-core machine; that was not timed again.

## Acknowledgments

A fifth of the packets were bare TCP acknowledgments. Linux sends one when a read empties the socket and two small segments are unacknowledged,
whatever `TCP_QUICKACK` says. The poller therefore reads with `MSG_PEEK`, and discards those bytes when the next ones arrive.

## Not built

- **Confirming a read round with one follower.** Its heartbeats share frames with appends, so it would save about 300 of 12,500 packets/s, and lose the faster of two followers.
- **UDP.** It would remove the remaining acknowledgments, but needs its own encryption and congestion control.
- **Requests through one node of each group,** which forwards them in its Raft frames. By calculation it halves the packets of 40 large clients, and adds two hops.

## What bounds the rate

[relays.md](relays.md) has since removed this bound.

A transaction needs about 12 packets whatever the code does, since its keys are on different nodes. With Raft that is over 11,000 packets/s at 750 transactions/s,
which on these VMs takes more than a core. The node of the hot list needs about three times the requests. So we expect the target to need a cheaper network, or less work on the hot nodes.
