# Busy peers, handshakes and slow nodes

[An overload by 1,000 clients became a lasting outage](bug-overload-becomes-lasting-outage.md), and on 400 nodes half of them asked not to relay. Three mechanisms took load for a fault, and their remedies added load.
All measurements are by a model. Unless stated otherwise, each is one run on five cores of a shared machine: nine nodes on one, and 1,000 clients in one process on four.

## Liveness and handshakes

| Option | Result |
|---|---|
| A longer `DeadPeerTimeout` | Not built: it delays every real failure, and only moves the threshold. |
| Acknowledged data counts as an answer | Not built: the host of a frozen process acknowledges, and so does a proxy that discards. It only decides whether the connection stays open. |
| Keepalives for unread input, sent without the event loop; unread input counts as an answer | Kept |
| A silent peer fails after 3 s as before, but its connection competes with the next dial | Kept |
| One queue of handshake steps per process, with a permit for half of the cores | Kept. A limit on whole handshakes would let slow peers block all others. |
| A limit on concurrent dials | Not built: 133 dials to a lost zone would hold it for 3 s each. A process has at most one dial per node and lane. |
| No dial for 20 s after a stall | No gain: a pause failed 2,610 and 2,326 calls, against 2,276 and 2,331. A one-line experiment, not kept. |
| TLS session resumption | Not built: it saves only the signatures, and the rotation of certificates depends on those. |

The three kept changes were measured only together (6c985657).

| | 8c5bf000 | With them |
|---|---|---|
| Threefold overload: calls/s in its last 15 s, of about 900 | 3 | 62 |
| Failed 10 to 40 s after it | 2,660 of 14,116 | 0 of 13,263 |
| Failed connections between nodes | 144 | 1 |
| Cold start of 1,000 clients at 400 calls/s: calls that succeeded in 25 s | 0, and none in the next 20 s | 5,902 to 6,880, from the first second on; 2,851 to 3,791 failed in the first 21 s |
| A pause of all nodes for 4.5 s | | 138 to 752 handshakes for 9,180 connections, which include the rest of the cold start; calls failed for another 7 to 15 s |

The cold start needs 9,000 handshakes on one CPU, so it stays slow there. On 42 nodes with 20 cores, 400 clients started without a failure in both builds.

With the new flow control of clients and the deadlines of agents too (eaf02aa5), the script passed five times in succession: 1,256 to 1,593 calls/s in the last 15 s of the overload,
of a measured 959 to 1,214, no failure from 10 s after it, and no failed connection between nodes. In each run, 32 to 5,508 calls still failed without a refusal.

## Relays

A relay's timeout ended at 250 ms, below the round trips of an overload. It now doubles when the replaced relay answers after all.
In `TestRelaysThatAreAllSlowAreSeldomReplaced`, one cell changed its relay 191 to 197 times per minute, and now at most 10 times.
The cost: for up to 30 s after false failures, a relay that does go silent is noticed after up to 2 s.

Handshakes were a wrong suspect at full size: [400 nodes](time-at-full-size.md) had about 3 per node and second. Their connections only accumulated, so clients now close idle ones.

When a zone stopped, a client had a failure only for the nodes to which it was connected, so requests for the others waited for a timeout. A cell now fails with its relay and standby.
With 18 nodes and 100 clients, the p99 of the worst second of three restarts fell from 356, 390 and 368 ms to 175, 165 and 230 ms.

## Zone restarts

On an idle 32-core machine, two builds ran side by side on 16 cores each: 42 nodes with two cores per zone, 400 clients in one process, forced relays, and a peak of about 8,000 calls/s. Cells have the failed calls of each run.

| Case | 8c5bf000 | With only the changes of this entry | With the other changes up to cc66cf2e | Up to eaf02aa5, with the new flow control |
|---|---|---|---|---|
| Restart of each zone, then one frozen and restarted; 2,500/s | 0 | | 0 | |
| The same at 4,000/s | 7 | | 0 | |
| The restarts of an upgrade from 0.4.0 at 2,500/s, of about 60,000 calls | 8; 6,002; 157 | 60; 27; 35 | 7,448 | 20,427; 14,002; 8,925 |

The upgrade saturates these nodes in every build, with a p99 of 2 to 5 s, so it remains [open](bug-brief-peak-not-held.md). In the last column, nearly all failures were refusals that named no node.
One of those runs also refused 6,869 calls before the first restart, while the other build on that machine failed 24. The commit that causes the refusals was not determined.

## Slow nodes

The queueing model of `loadpolicy_test.go` ran with 12 nodes and 10 seeds. For 120 s, the speeds were drawn anew every 5 s; then the load fell by 60% for 30 s.
Cells have the earlier rules, the new ones, and in the third column also no moves for slowness.

| Utilization; spread of the speeds | Nodes avoided as relays | Shard time with over 100 ms of delay | Moves | Avoided 30 s after the load fell, of 120 |
|---|---|---|---|---|
| 0.7; 40%, every 40 s | 37%; 4% | 6.4%; 7.2%; 13.7% | 86; 86 | 23; 0 |
| 0.7; 40% | 79%; 18% | 21%; 22%; 12% | 203; 205 | 83; 0 |
| 0.85; 20% | 83%; 18% | 31%; 36%; 8.5% | 177; 179 | 81; 0 |
| 0.95; 10% | 69%; 2% | 61%; 72%; 22% | 132; 98 | 65; 0 |
| 1.0; 10% | 33%; 1% | 77%; 80%; 71% | 74; 50 | 33; 0 |
| 1.2; 15% | 0%; 0% | 100%; 100% | 1; 0 | 0; 0 |

- **The memory of slowness caused the avoidance, not the comparison with any peer.** A node's delay is that of its best link, so the two faster nodes of a group report about the same.
  Without the ratio that grows with the peers' delay, 5 to 24% were avoided, and the third column was as before.
- That ratio stops all moves where every node has a queue (`TestUnequalQueuesOfAGeneralOverloadMoveNoLeader`). It costs up to 11 points in the third column.
- **Still open:** near saturation, or if speeds change within seconds, not moving is far better than either set of rules. A peer at 85% looks fast, and one more shard overloads it. A node can still end with 14 leaders until the load falls.
  The policy would need the peers' spare capacity, which neither the delay nor the utilization of a batching loop shows.
- A leader with two slow followers still sends to both at once. That now lasts only while both are slow.

`TestBacklogOfAFailoverMovesNoLeader` has its first form again, and the loosened form stays as another test.
The first form of `TestLeadersLeaveANodeWithLossyLinksOnlyIfOthersAreBetter` failed 1 of 30 runs, so it stays as it is. Its stalls can fall between the heartbeats of an idle link.
