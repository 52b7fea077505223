# Three zones on 42 machines

A rehearsal of the test on 400 nodes. Latencies are p50/p99 in ms.

## Questions

One 32-core machine cannot answer these, because its packets cost almost nothing and its processes share their cores:

1. Tickets, the new pacing and asynchronous log writes were measured on one machine and in a model. With `GOMAXPROCS=2` that machine showed a loss against 0.4.0. Do they help on real two-core nodes with relays, at 750 transactions/s each?
2. Do 1,000 small clients still cost much more than 80 large ones, and where does a node's time go then?
3. Does one key take the 5,000 commits/s that it has at full scale?
4. What does the power loss of a whole zone cost under that load?

## Method

42 two-core VMs in three zones, 210 shards, a million keys, and 8 four-core load VMs. `relay_min_nodes: 1, relay_start_rate: 1570, relay_cell_size: 10` give a node the links that it has among 400.
The VMs' processors differ by up to a factor of 2, and their network is a tunnel on their own cores. A node's process used 0.4 to 0.7 cores and its VM 0.7 to 1.4, and the hosts took another 0.03 to 1.08 cores.
These machines were slower than [the earlier 42](small-clients.md), so compare only within a table. Each cell is one run of 8 to 18 s. The builds ran one after the other, so a change of the hosts' load is not excluded.

## a498e680 against 0.4.0

| Load | 0.4.0: commit; read; failed | a498e680 |
|---|---|---|
| `boards`, 10,000/s, 80 clients | 65/192; 48/623; 0 | 51/148; 29/149; 0 |
| `boards`, 31,500/s | 207/1,121; 125/1,547; 0.001% | 129/353; 72/383; 0. Later 143/416; 75/398; 0 |
| The same with `max_cycle_interval: 3ms` | | 160/472; 87/583; 0 |
| `commits`, 31,500/s | 220/1,117; 0.67% | 184/630; 0 |
| `hot-list`, 5,000 commits/s | 305/793; 245/765; 32% | 100/196; 110/232; 0 |
| `boards`, 63,000/s | 504/2,986; 327/3,435; 29% | 416/3,576; 307/2,806; **13%** |
| `boards`, 31,500/s, 1,000 new clients, first 10 s | 864/4,727; 699/4,747; 19% | 804/4,538; 561/4,604; **11%** |
| The next 18 s | 846/4,485; 686/4,715; 13% | 279/1,163; 171/978; 0.006% |
| `commits`, 31,500/s, 1,000 clients | 785/4,579; 16% | 805/4,751; **21%** |

The nodes' CPU per transaction at 31,500/s was the same: 767 against 748 to 766 µs. So the gain of 1.6 times on one large machine does not reach these nodes, and a longer interval did not help either.
The history of a498e680, 9,231,021 transactions with the zone loss below, had no violation. That of 0.4.0 was not checked.

**Zone c was cut off and lost power** at 31,500/s, and returned after 30 s. 2.5% of the calls of 95 s failed, where the target is 0.1%:

- For 13 s after the loss, the commit p99 of every second but the first was 2.4 to 4.9 s. 17,000 calls were blocked by keys whose status shards had lost their leaders, and many more were refused.
- With two zones, it then held the load at about 200/500.
- The return was as bad: 18,000 refusals in 4 s, and then a p99 of 1.4 to 4.4 s with timeouts for 14 s, and again for 5 s later on. The nodes installed 205 snapshots.

## Second run

Questions: do the changes that followed the first run shorten a zone's loss and return, and help 1,000 clients? Does paced admission, which was tuned on one machine, pay on these?

681ae330 ran on 42 other VMs, with `relay_cell_size: 7`, since a cell now stays within a zone. No earlier build ran on them, so small differences from the first run mean nothing. **11,445,906 transactions were checked, with no violation.**

| Load | Commit | Read | Failed | Node CPU per transaction, µs |
|---|---|---|---|---|
| `boards`, 10,000/s, 80 clients | 34/182 | 20/178 | 0 | 1,750 |
| `boards`, 31,500/s | 123/484 | 72/592; 80% in one round | 0 | 681 |
| `commits`, 31,500/s | 178/579 | | 0 | 792 |
| `hot-list`, 5,000 commits/s | 94/288 | 102/278 | 0 | 1,359 |
| `boards`, 63,000/s | 225/3,101 | 148/1,323 | **28%** | 586 |
| `boards`, 31,500/s, 1,000 new clients, first 10 s | 674/4,313 | 463/3,996 | **11%** | 977 |
| The next 18 s | 247/919 | 147/841 | 0 | 737 |
| `commits`, 31,500/s, 1,000 clients | 596/4,600 | | **27%** | 1,241 |

**The same zone loss failed 0.06% of the calls,** against 2.5% before, and the return failed 178. But the p99 is still missed: it was 1.2 to 4.4 s for 9 s after the loss, and 0.7 to 1.4 s for 10 s of the return, against 0.2 to 0.5 s in quiet seconds.

Paced admission, one run each after a restart of all nodes:

| Setting | 31,500/s: commit; failed; µs | 47,250/s |
|---|---|---|
| Off | 155/768; 0.8%; 792 | 172/486; 0; 550 |
| 2 ms, the default | 127/325; 0; 750 | 204/728; 0.6%; 553 |
| 4 ms | 138/468; 0; 726 | 249/1,808; 13%; 633 |

The differences are within what slow hosts cause, so this neither confirms nor refutes the default.

## Open for the test on 400 nodes

- **Refusals begin while the nodes' processes use 0.6 to 0.8 of their two cores.** The examples name single nodes, and one of them, node 36, in three phases. A transaction visits about an eighth of 42 nodes, so one slow VM can explain 13%. No counter confirms that.
- **1,000 clients on 8 load VMs may measure those VMs.** The two that I examined were 2.5 to 3.2 of 4 cores busy in those phases, near their limit with the tunnel. The full test has 12 clients per VM instead of 125. A rehearsal needs twice the load VMs to tell.
- A node takes 3 times the CPU per transaction at 240/s that it takes at 1,100/s, so the cost per packet still dominates.
