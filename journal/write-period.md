# The write period follows the load

## Problem

On twelve two-core VMs, commits took 73 ms at 750/s per node while a third of each VM was idle, and 34 ms at a tenth of that rate. Most of it was transit.
The [write period](packet-pacing.md) followed only the share of the stage Send. A packet is so dear on these VMs that this share passes its threshold on an almost idle node.
A review also suspected that the period's growth to 25 ms at saturation, and Raft's hedged messages, make a saturated node slower.

## Method

The rules were switches in all processes, and took turns every 6 s by the wall clock. `boards` ran through relays. Latencies are the median of the seconds' commit p50 in ms, without the first 2 s of each turn.
A cell has 3 to 9 seconds, and the hosts withheld 5 to 18% of the time, so **differences below a fifth decide nothing by themselves**. *From 55%* multiplies the period by a factor that grows from 0 to 1 while the loop's utilization grows from 55 to 85%.

## Twelve nodes, 36 clients

Cells are the latency, a node's writes per second, and the idle share of its VM.

| Rule | 900/s | 4,500/s | 9,000/s | 13,500/s |
|---|---|---|---|---|
| Unchanged | 44; 1,876; 51% | 60; 2,650; 43% | 91; 2,890; 38% | 103; 3,008; 38% |
| No period | 24; 2,200; 48% | 54; 4,838; 28% | 70; 4,980; 26% | 83; 5,704; 24% |
| Half the period | 42; 1,677; 46% | 61; 3,138; 37% | 81; 3,712; 34% | 92; 3,796; 32% |
| From 40 to 70% | 30; 2,177; 47% | 56; 3,579; 36% | 94; 3,065; 36% | 107; 2,973; 34% |
| That, with an eighth of the period between cycles | 28; 2,172; 46% | 50; 3,627; 36% | 75; 3,528; 34% | 96; 3,128; 36% |
| **From 55%** | 34; 2,349; 46% | 42; 4,616; 33% | 67; 3,942; 32% | 92; 3,728; 32% |

At 900/s, four of the rules have no period. Their range, 24 to 34 ms, shows the noise.

## 42 nodes, 1,008 clients

| Rule | 15,750/s | 31,500/s | 42,000/s, where 2 to 9% failed |
|---|---|---|---|
| Unchanged | 203; 3,858; 38% | 251; 5,031; 34% | 342; 5,484; 30% |
| **From 55%** | 166; 4,866; 30% | 246; 5,298; 30% | 404; 5,466; 28% |
| That, and at most 10 ms | 158; 5,088; 29% | 202; 5,244; 30% | 282; 5,631; 29% |
| From 70 to 90% | 182; 5,548; 27% | 252; 5,854; 28% | 308; 5,926; 28% |
| No period | 179; 5,723; 27% | 230; 6,325; 26% | 283; 6,522; 25% |

## Decision

The period starts at a utilization of 55%. From 85% on nothing changes. At half of the full rate that saves a fifth or more of the latency, and **it takes 4 to 10 points of the VM's idle time**.
Without any period the latency is about the same, but the loop is 86% busy at the full rate instead of 71%, which leaves little for a slow host.

The new rule has not run on 400 machines.

## The growth to 25 ms stays

The table above suggested that it slows a saturated node. So a third run on 42 nodes alternated only that rule, every 12 s, with 32 to 36 seconds per cell. Both variants start at 55%.

| Load | Longest period | Done per second | Failed per second | Commit p50/p99 | Writes per second; the median node's period, ms |
|---|---|---|---|---|---|
| `commits`, 31,500/s | **25 ms** | 28,533 | 2,425 | 317/1,014 | 4,003; 12.6 |
| | 10 ms | 28,910 | 3,126 | 290/854 | 4,128; 8.2 |
| `boards`, 45,000/s | **25 ms** | 44,652 | 137 | 293/757 | 5,296; 13.5 |
| | 10 ms | 43,788 | 2,481 | 278/687 | 5,456; 9.3 |

It adds 5 to 9% to the median, and saves 3% of the writes. The rate is the same, and no more calls fail. So it is no cause of the collapse at this size.

## Hedged Raft messages are harmless

Under the unchanged rule, a node hedged 8 to 10 of 1,000 to 1,300 rounds per second, from a third of the full rate up to saturation. Each hedge is at most one frame to each follower, against 2,650 to 5,500 writes per second.
The delay is twice the median round, so it grows with the load. With a shorter period there were up to 38. On one saturated 32-core machine it was 7% of the rounds. Nothing is changed.
