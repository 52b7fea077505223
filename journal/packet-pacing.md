# Fewer packets on a small machine with many connections

## Problem

[On two-core VMs](load-machines.md) at 750 transactions/s per node, the process used 0.53 cores, but its loop was 85 to 88% busy by the wall clock, and the VM was saturated at 1.3 busy cores.
A node wrote 5,200 packets per second, and the network's tunnel took 0.7 cores for them, often by preempting the loop. [Paced admission](paced-admission.md) had replaced the interval between all cycles,
so the loop ran as fast as it could, and announced a period of only 1.2 to 1.8 ms. That is why the gains of one large machine had not reached these nodes.

## Options

42 nodes, 80 clients, `boards` at 31,500/s. The variants were switches in all processes, and took turns every 4 s, twice. A cell is the median of four seconds, so the latencies are rough. The CPU figures hardly varied.

| Variant | Commit p50/p99, ms | Read | Busy cores of the VM | Of the process | Writes per second | Share of the stage Send |
|---|---|---|---|---|---|---|
| Unchanged | 146/325 | 78/396 | 1.37 | 0.53 | 5,200 | 0.21 |
| 2 ms between cycles | 127/228 | 63/215 | 1.32 | 0.52 | 4,800 | 0.16 |
| 4 ms | 136/260 | 66/194 | 1.13 | 0.46 | 3,300 | 0.10 |
| 6 ms between syncs | 135/252 | 65/204 | 1.34 | 0.52 | 5,300 | 0.22 |
| 8 ms between writes, except for Raft | 118/244 | 61/192 | 1.29 | 0.56 | 3,600 | 0.21 |
| That, 2 ms between cycles, 6 ms between syncs, and admission every 4 ms | 133/268 | 66/203 | 1.07 | 0.48 | 2,900 | 0.09 |
| Priority -10 for the node | 138/258 | 70/252 | 1.37 | 0.54 | 5,200 | 0.22 |

Spaced writes alone only buy more cycles, 1,250 instead of 640 per second, which Raft fills with packets. Spaced cycles alone delay replication.

## Design

The signal is the share of the time that the stage Send takes. It measures the price of a packet on this machine, preemption included, so a cheap network is not paced.
From 4 to 9% the write period grows from 0 to 10 ms. Writes in both directions leave three quarters of it, and cycles one quarter.
It needs at most two cores and 48 connections: [eight-core nodes lost](small-clients.md#eight-core-nodes) by a longer interval, and a small cluster has too few packets per cycle.

## Result

42 other VMs, 1,005 clients, 31,500/s, unchecked. The variants took turns every 4 s, four times, and no call failed.

| Longest write period | Commit p50/p99, ms | Read | Busy cores of the VM | Of the process |
|---|---|---|---|---|
| None | 171/373 | 93/303 | 1.38 | 0.55 |
| **10 ms** | 178/411 | 103/308 | 1.15 | 0.49 |
| 20 ms | 229/562 | 131/402 | 1.07 | 0.46 |

The period now also [needs a busy loop](write-period.md).

So the rule frees a sixth of the VM for up to a tenth more latency.
[On 400 machines](400-nodes-with-1000-clients.md) the period was at its maximum, and 1,000 clients still took a node to 5,800 writes per second.
