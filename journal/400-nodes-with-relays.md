# Release e4c8eb3 on 400 machines

[Relays](relays.md) had run on at most 102 nodes, and the target of 300,000 transactions/s on 400 rested on a forecast. This run tested it, with default
settings, through the library. The VMs share their hosts, differ in speed, and send through a tunnel on their own cores. Each row is one run, and latencies are p50/p99 in ms.

## 400 two-core nodes, 2,000 shards

20 million keys. 78 four-core load VMs with one client each; the 10 slowest of 88 were left out. No coordinators.
**138,880,146 transactions were checked, with no violation.**

| `boards` offered | Seconds | Done | Commit | Read | Failed |
|---|---|---|---|---|---|
| 60,000, the first load | 12 | 59,809 | 38/222 | 20/161 | 2 calls |
| 20,000 | 12 | 20,006 | 20/75 | 10/48 | 0 |
| 100,000 | 12 | 99,880 | 74/274 | 41/180 | 0.3% |
| 200,000 | 12 | 200,575 | 110/228 | 57/179 | 0 |
| 300,000 | 12 | 298,958 | 145/423 | 84/370 | 0.3% |
| 150,000 | 8 | 150,025 | 106/292 | 54/173 | 0 |
| **300,000** | **300** | **277,181** | **193/2,691** | **129/1,979** | **7.6%** |
| `commits`, 200,000 | 12 | 150,427 | 228/2,810 | | 29% |
| `commits`, 300,000 | 12 | 176,617 | 269/2,507 | | 44% |
| 450,000 | 12 | 372,151 | 337/2,173 | 256/1,884 | 21% |
| 700,000 | 12 | 410,185 | 526/2,964 | 412/2,497 | 43% |
| 150,000, new clients | 8 | 150,473 | 120/1,551 | 66/1,332 | 5.7% |
| 300,000, with 2 power losses and 2 pauses | 80 | 297,300 | 179/849 | 111/600 | 0.9% |

[400-nodes-with-relays.csv](400-nodes-with-relays.csv) has each second of the five minutes. Other traffic added about 1.5% during seconds 15 to 100, and first loaded a million keys.

- **It collapsed three times with no fault injected:** in about seconds 1-45, 120-180 and 258-300. In between, commits took about 150/360 with almost no failures.
- The median storage VM was 67% busy between collapses and 71% during them. These VMs saturate near 70%, so there is no slack.
- Early in the first two collapses, the mean disk writes of all nodes were 10 to 11 MB/s, against 6.8 between them. That suggests flushes or compactions
  that fall due on every node at once. **The cause is not proven,** and the third had only 7.4. The collapses began about 2 minutes apart, which is also the leader hold-down.
- Leaders moved 1,424 times in 11 minutes, more often during a collapse. Steal time was 5 to 10% on the median VM, and about 50% on the worst.
- 98% of the failures were refusals as overloaded. They went on for 2 to 4 s after latency had returned to normal.
- In the last phase, 72% of reads finished in one round. The per-second commit p99 reached 3.6 s after the power losses, and 2.2 s during the pauses.

## What the machines allow

The *null system* is a separate program that sends the messages and makes the syncs of `boards` over UDP, with 40 µs of CPU per request and no protocol,
data or TLS. A cell size above 1 relays through one node of each cell, and a process works at most once per cycle. It sends no Resolves, status queries or
second read rounds, so its median is optimistic, and it never avoids a slow node. On the same VMs, just before, with 5 timed seconds per row:

| Rate | Cell size | Cycle, ms | Commit | Read |
|---|---|---|---|---|
| 20,000 (88 clients) | 1 | 0 | 13/44 | 7.5/30 |
| 100,000 | 1 | 0 | 18/110 | 11/86 |
| 300,000 | 1 | 0; 2; 4 | 107/678; 108/434; 113/391 | 60/519; 60/318; 62/272 |
| 300,000 | 10 | 0; 2; 4 | 53/358; 51/597; 62/483 | 31/280; 29/488; 35/391 |
| 300,000 | 20 | 2; 3 | **51/221**; 56/371 | **29/162**; 31/271 |

So relays are right for these machines, and a p99 of 100 ms at 300,000/s is beyond them unless slow VMs are avoided. Jubilee's median is
3 to 4 times the null system's from 100,000/s on.

## Against the forecast

| [Forecast from 102 nodes](scaling.md#forecast-for-400-nodes) | Measured |
|---|---|
| 300,000/s for 5 minutes with at most 0.1% failures: probably met | **Wrong:** 7.6% failed |
| A p99 of 300 to 500 ms | Right for 12 s and between the collapses; 2.7 s over 5 minutes |
| `commits` at 200,000 to 300,000/s | **Wrong:** at most 176,617/s, with 44% failures |

## 12 two-core nodes

| Offered | Jubilee: commit; read | Null system, no wait: commit; read | [Baseline](baseline.md): commit |
|---|---|---|---|
| 600 | 13/26; 6.4/14 | 12/24; 6/13 | 12/23 |
| 3,000 | 25/49; 13/26 | 12/25; 6.5/15 | 33/114 |
| 9,000 | 41/76; 17/37 | 15/34; 8.5/20 | 226/929 |
| 15,000 | 49/116; 20/63 | | |
| 18,000 | | 26/46; 14/24, with a cycle of 2 ms | |
| 24,000 | 90/434; 42/352 | | |

A bare round trip took 1.3 to 2.4 ms and a sync 0.17 ms. An earlier version of the null system gave 20/133 at 9,000/s: it used the runtime's
blocking system calls, and its leader synced before it sent. Six eight-core nodes gave Jubilee 23/46 at 9,000/s, 33/93 at 30,000/s and 35/163 at 45,000/s.

Another cluster held 15,000/s for 15 minutes at 53/145, with no collapse (not checked). Its VMs were 57% busy.

- From about minute 10, when status collection starts, the median rose from 50 to 73 ms, and stayed raised for 4 minutes.
- A node collected garbage every 6 s, with a mark phase of 60 to 210 ms in most samples. A commit visits about 13 replicas.
