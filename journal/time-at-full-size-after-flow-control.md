# Where the time goes at full size, after the work on overload

## Questions

[42 machines](time-at-full-size.md#questions-for-42-machines) did not collapse with the old code either, so only 400 can answer these.

1. With [the new admission](admission-by-age.md), [tickets](tickets-under-latency.md) and [takeovers](takeover-wait.md), does the goodput hold at 300,000/s? Is the excess refused, and does the overload end with its cause?
2. Does latency still make work, and where does a call's time go now?
3. At a rate that holds, what do a cut-off shard and a zone's loss cost the other calls?

## Method

728d397b, with [the first run's](time-at-full-size.md#method) sizes, workload and phases, on other VMs. A second job on the same data then ran 5 minutes, an overload, only commits and two faults.
Each cell is one run. The load drains between phases, and each phase has an untimed warm-up of 5 s. Latencies are p50/p99 in ms. [The generated tables](time-at-full-size-728d397b.md) have every figure.

The null system lost 2.2% of 300,000/s. I replaced the 16 VMs from which the hosts withheld most, and it then **lost 1.4%, so these machines do not allow that rate either.** They were better than those of the first run, on which it lost 3.4%:
its median commit took 160 ms against 274. **So the two runs differ in their machines too, and the old code did not run on these.**

## The table

The jobs took 141 and 573 s. **The second check covered both: 134,676,537 transactions, with no violation.** The read-back sampled 5% of the keys.

| Offered per second, in this order | 150,000 | **300,000** | 150,000 again | **300,000** | 600,000 |
|---|---|---|---|---|---|
| Seconds | 20 | 30 | 15 | **300** | 20 |
| Done per second; in the first run | 149,835; 147,523 | **296,850**; 166,438 | 149,576; 138,591 | **290,505** | **455,694** |
| Failed; in the first run | 0.009%; 1.4% | **1.2%**; 43% | 0.035%; 5.9% | **3.1%** | 24% |
| Of those, refused as overloaded | 100% | 78% | 100% | 91% | 99% |
| Commit | 212/638 | 403/2,163 | 215/774 | 372/1,621 | 543/1,539 |
| Read | 118/564 | 341/1,918 | 119/604 | 297/1,789 | 522/2,484 |
| Refusal | 1,554/3,301 | 9/1,636 | 47/748 | 1/1,433 | 1/634 |
| **The limit** | | | | | |
| Null system: commit; read | 72/559; 44/451 | Medians 160; 99 | | | |
| Null system: lost | 0 | 1.4% | | | |
| Commit against the null system: p50; p99 | 2.9; 1.1 | 2.5; none | | 2.3; none | |
| Least time for the done work on 1,220 cores, at [1.29 ms each](roofline.md), s | 3.2 | 9.4 | 2.4 | 92 | 9.6 |
| CPU time per done transaction against that cost | 1.5 | 0.92 | 1.5 | 0.91 | 0.69 |
| **Seconds until 50%, 90% and all of the load machines had finished** | | | | | |
| Load | 20.0; 20.0; 20.0 | 30.0; 30.0; 30.0 | 15.0; 15.0; 15.0 | 300; 300; 300 | 20.0; 20.0; 20.1 |
| Drain of the calls in progress | 0.7; 1.2; 1.4 | 5.0; 5.3; 5.5 | 1.3; 1.7; 2.3 | 4.7; 5.0; 5.2 | 2.8; 3.4; 3.6 |
| **A commit, ms: typical; slowest 1%** | | | | | |
| Admission | 0; 61 | 1; 87 | 0; 26 | 0; 52 | 0; 0 |
| Retransmission | 3; 39 | 3; 20 | 3; 32 | 2; 41 | 2; 70 |
| Transit: network, relays, receive queues | **111**; **515** | **208**; 376 | **115**; **427** | **199**; 429 | **280**; 603 |
| Queueing in the node | 24; 46 | 55; 145 | 25; 56 | 54; 156 | 95; 233 |
| Waiting for other shards or locks | 60; 250 | 112; **2,454** | 57; 387 | 93; **1,740** | 129; **851** |
| Replication and sync | 14; 25 | 21; 50 | 14; 29 | 21; 59 | 31; 147 |
| Backoff between rounds | 0; 2 | 0; 146 | 0; 2 | 0; 238 | 0; 78 |
| Rounds | 2.1; 2.7 | 2.1; 3.5 | 2.1; 3.2 | 2.0; 3.6 | 2.1; 3.2 |
| **A storage node, % of its two cores: median; 90th percentile; most** | | | | | |
| Computing, without GC | 16; 18; 25 | 20; 23; 31 | 16; 19; 24 | 20; 23; 31 | 22; 26; 38 |
| GC | 1; 1; 2 | 2; 2; 4 | 1; 1; 3 | 2; 2; 3 | 2; 3; 6 |
| Sending and disk calls: system time | 8; 8; 10 | 8; 9; 11 | 8; 8; 9 | 7; 8; 8 | 8; 9; 10 |
| Sending: interrupts | 7; 8; 9 | 6; 7; 8 | 7; 8; 9 | 6; 7; 8 | 6; 7; 9 |
| Sending: the tunnel and other processes | **29**; 34; 37 | **29**; 33; 36 | **29**; 34; 37 | **28**; 33; 35 | **30**; 33; 36 |
| Withheld by the host | 9; 34; 62 | 8; 29; 61 | 8; 33; 66 | 11; 27; 60 | 8; 26; 70 |
| Idle, waiting for the disk | 1; 2; 3 | 1; 1; 2 | 1; 2; 4 | 1; 1; 3 | 1; 1; 2 |
| Idle otherwise | 28; 31; 65 | 25; 29; 42 | 28; 31; 45 | 24; 28; 43 | 22; 28; 41 |
| **Means for each node and second; in the first run** | | | | | |
| Requests per done transaction | 6.5; 6.9 | **7.4; 17.6** | **6.6; 13.9** | 7.3 | 7.2 |
| Commits ordered by a ticket (N6) | 141; 159 | 297; 3 | 121; 15 | 301 | 450 |
| Aborted versions | 6; 32 | 99; 1,038 | 20; 249 | 64 | 69 |
| Writes paused for a read (V5) | 1; 1 | 27; 437 | 0; 155 | 13 | 71 |
| Reported queueing, ms | 13; 14 | 26; 81 | 14; 43 | 26 | 47 |
| Nodes that ask not to relay | 8%; 20% | 11%; 53% | 7%; 55% | 11% | 11% |

The preload took 14.4, 14.6 and 14.7 s for 50%, 90% and all load machines, and the checks 9 and 105 s. The null system's CPU time was not measured.

**Why the last were last.** In the 5 minutes, the five worst nodes had a quarter of the time of slow and failed calls. Each led a hot key, and waited for other shards or locks. In six of seven phases with conflicts, the example error names the lock of one of four access lists, which the contractor cases share.
The median second failed 2.1%, and the worst 3 s completed 201,000/s. Mostly 2 to 8 nodes throttled at a time, with about the median's shards and requests, so their machines were probably slower. Their admitted share swung between 5 and 100% within seconds.

## Further phases

| Phase | Done per second | Failed | Commit | Target |
|---|---|---|---|---|
| 300,000/s for 12 s after the overload | 289,508 | 2.8% | 413/1,691 | As before the overload. The drain and the warm-up took about 9 s, so "within 5 s" is not shown. |
| Only commits, 300,000/s for 10 s | 248,591 | 17%, of which 98% refused | 509/1,585 | 0.1%: missed |
| 150,000/s for 16 s, with a shard cut off for about 11 s | 149,454 | 0.13% of the calls to other shards, nearly all refused after its return | 212/866 | 0.1%: missed |
| 150,000/s for 30 s, with a zone killed after about 3 s | 141,330 | 5.6% | 372/2,894 | 0.1%: missed |

After the zone's loss, the goodput was back within 3 s. Then about ten of the remaining nodes throttled, with twice their shards. **Two nodes of one replica group lost nearly all their leaders for 15 s,** and up to 7,000 calls/s timed out.
I had not fetched the nodes' logs.

## Conclusions

1. **The collapse is gone at this size.** Twice the target completed 456,000/s and refused the rest at once, and no second fell below 403,000. Latency no longer makes work: 7.2 to 7.4 requests per transaction at any load.
2. **The median node is not the limit at 300,000/s.** It is a quarter idle, and the cluster can do half as much again. The refusals come from a few nodes at a time, and the timeouts from hot keys.
3. **Half of a commit is still transit,** and packets take 42% of a node against 20% for computing. That stands in the way of twice the null system's median.
4. Leaders moved 11 times per second throughout, which is 8 times per node in the 5 minutes. No takeover moved the clock then. Whether those moves helped was not measured.

The run cost 446 core-hours: 123 for the start and the copy, 58 for the null system and the replacement, and the rest for the two jobs.
