# 1,000 clients on 400 machines in three zones

## Questions

[Rehearsals on 42 machines](load-machines.md) keep a node's rate and links, but not these things, which only the full size has:

1. The hottest keys have their absolute rates, 5,000 commits/s each, while all other keys and the sequencer are loaded too. Do `boards` and `commits` hold 300,000/s from 1,000 clients?
2. A client has 39 cells instead of 6, and the slowest of 400 VMs is slower than the slowest of 42. What does that do to the failures and the p99, beside the null system with as many clients?
3. A zone is 133 nodes and 667 leaders. What do its loss, its return and its upgrade cost?
4. Does a cut-off shard stay contained while every client is replaced?
5. Where does twice the load stop?

**Every target was missed. 1,008 clients overload these machines at 300,000/s, and 42% of the calls fail.** No answer was wrong.

## Method

ae875f7c with default settings and `--id-retention 1m`: 400 two-core VMs in three zones, 2,000 shards and 20 million keys. 84 five-core load VMs ran 12 library clients each. Nine more sent a tenth of the load by gRPC through seven coordinators.
The VMs share their hosts and send through a tunnel on their own cores. With so many, the tunnel also delays a packet to a peer that has been silent for 30 s. Each row is one run, in this order, and starts new clients unless it continues the one above.
Latencies are p50/p99 in ms, and the timeout is 5 s. [The CSV file](400-nodes-with-1000-clients.csv) has each second. Each node's metrics were recorded every 4 s.

**126,405,760 transactions were checked, and every key was read back, with no violation.** So were the 7,154,572 of the last two rows, on a new cluster.

## Results

| Offered | Seconds | Done | Commit | Read | Failed | Target |
|---|---|---|---|---|---|---|
| `boards`, 150,000 from 84 library clients | 10 | 148,585 | 97/340 | 50/331 | 0 | |
| 300,000 from 1,008 new clients | 20 | 182,934 | 773/4,747 | 533/4,756 | 34% | |
| **The same clients** | **360** | **173,104** | 1,011/4,710 | 670/4,653 | **42%**; 52% in the worst 10 s | 0.01% |
| Null system, 300,000 from 1,008 clients, cells of 20; twice | 5 each | | 77/1,581; 71/933 | 44/1,396; 40/677 | 0.6%; 0.2% lost | 1.5 times its p99 |
| The same, cells of 10 | 5 each | | 68/1,125; 70/none | 40/886; 40/none | 0.3%; 1.6% lost | |
| `commits`, 300,000 | 120 | 137,670 | 1,140/4,821 | | 54% | 0.1% |
| 300,000, a shard cut off for 50 s, and all clients replaced within 60 s; healthy shards | 66 | 168,132 | 1,126/4,747 | 747/4,715 | 43% | 0.1% |
| 450,000, after 8 s at 300,000 | 12 | 203,902 | 1,081/4,784 | 735/4,842 | 47% | |
| 600,000 | 15 | 240,812 | 1,135/4,747 | 799/4,792 | 54% | 0.1% |
| 300,000; zone c cut off and without power for about 65 s | 130 | 123,587 | 1,243/4,805 | 823/4,719 | 58% | 0.1% |
| Release 0.4.0, 100,000 from 84 library clients | 5 | 94,507 | 132/2,118 | 88/1,766 | 0.002% | |
| Its upgrade at 100,000, from 1,008 clients of 0.5.0, a zone every 26 s | 95 | 57,793 | 1,078/4,903 | 806/4,719 | 42% | 0.01% |

- **The fault rows say little,** because they ran on top of an overload. The cut shard and the new clients changed nothing visible. The zone's loss took the rate from 180,000 to about 25,000 for 9 s, and then to 125,000. It returned without an operator.
- **The upgrade row is not the documented procedure.** The zones restarted at fixed times. `wait-stoppable` ran beside that, and refused both the second and the third zone for its 30 s. The old nodes already failed about 12% before the first restart.
  Each restart then stopped nearly all calls for 3 to 6 s, and so did `upgrade finalize`, which closes connections.

## How the overload begins

Medians of the nodes. The first column is the mean of the 4 s in which the clients started, and the first failure came in the fourth second.

| Per node and second | 150,000 from 84 clients | Seconds 0 to 3 | 4 to 7 | Minutes 2 to 3 |
|---|---|---|---|---|
| Requests of clients | 2,320 | 5,150 | 7,090 | 7,420 |
| Received frames | 11,200 | 25,500 | 42,900 | 38,900 |
| Writes to sockets | 3,890 | 4,680 | 6,100 | 5,790 |
| Status queries | 174 | 1,170 | 1,710 | 1,320 |
| Of a status shard that counted as unreachable | 0 | 21 | 328 | 280 |
| Aborted versions | 4 | 258 | 1,130 | 1,070 |
| Utilization of the loop | 0.42 | 0.63 | 0.86 | 0.95 |
| Connections | 209 | 356 | 401 | 1,373 |
| Nodes that queue for over 0.1 s | | 13 | 32 | 98 |

1. **The nodes of the hottest keys saturate first.** After 3 s, three of the seven slowest nodes had a key with 1,800 to 3,500 writes/s and as many reads or more, and queued for 0.13 to 0.8 s. After 7 s the list's node queued for 1.4 s.
   They took 12,000 to 18,000 requests/s, still led five shards each, and received 31,000 to 57,000 frames/s. Three more of the slowest had lost about one core to their hosts.
2. **Latency makes work.** Versions stay undecided for longer, so readers query their status, and guards and orphan timeouts expire. For 58% of the offered transactions, a node finally served 1.6 times the requests that all should need.
   One node counted up to 126,000 pairs of a guard and a waiting write per second, so that work grows with the product of both.
3. **Clients leave the relays.** A client dials each node that is silent for 1 s, so all were finally connected to all. That followed the collapse, and did not start it.
4. **Flow control does not end it.** 16% of all calls timed out on blocked keys or silent shards, and only 23% were refused. More offered load completed more calls, so 173,000/s is no limit of the CPU.
   It is not only a bad start, either: after a pause of 7 s, the same clients with open connections collapsed within 4 s again.

The null system, which has no keys, also lost calls and had a p99 of a second, against 260 ms from 640 clients on [the earlier VMs](400-nodes-with-flow-control.md). So these machines have little slack for 1,000 clients with any design.
The rehearsals passed because a transaction's hottest key had a tenth of the rate, and because 42 VMs include fewer starved ones.

## My mistakes

- **No rehearsal had the hot keys' absolute rates together with 1,000 clients,** although [the last run](400-nodes-with-flow-control.md) had named exactly that as the cause.
- I scripted all rows in advance, and did not read the first result. So there is **no row with 300,000/s from 84 clients,** which f85980f held, and none that finds the rate which 1,008 clients do hold. Whether this code has lost the earlier result is not known.

## What to try next

- Iterate on [the reproduction below](#a-reproduction-on-42-machines).
- Take other work off a hot key's node at once: its other four shards, and its duty as a relay. Bound the work of a write that waits for many guards.
- Let a full queue refuse only the calls of its hot key, early, so that they hold no versions on other shards.
- Do not bypass a relay for a node that is merely slow.
- In the next large run, raise the rate in steps, and run the fault rows at a rate that holds.

## A reproduction on 42 machines

Question: do the hot keys' absolute rates suffice to cause the collapse, and does it need 1,000 clients?

15a9c248 ran `boards` at 31,500/s from new clients, with the tuning of the earlier rehearsals. A patch, not kept, put the list into one transaction in 6.3, and replaced 8% of the drawn cards by one of three.
That gives those four keys their rates of the full size. Far more transactions then have two of them. The runs are unchecked, one each, of 15 to 20 s.

| Hot keys | Clients | Commit | Read | Failed |
|---|---|---|---|---|
| A tenth of their rates | 1,005 | 342/2,300 | 238/4,053 | 0.7% |
| The same, last of these runs, for 48 s after a warm-up | 1,005 | 197/474 | 109/399 | 0 |
| **Full rates** | **1,005** | 840/4,809 | 573/4,805 | **31%** |
| Full rates | 75 | 128/273 | 84/253 | 0 |

**The collapse needs both.** It looks like the large one, with more timeouts than refusals. The hottest key was read 20,000 times per second, over four times its share, so repeated reads multiply the load of exactly the node that is slowest.
The last row suggests that few large clients still hold the full load.
