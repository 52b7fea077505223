# 1,000 clients at the full load

Latencies are p50/p99 of commits in ms. This continues [three zones on 42 machines](zones-on-42-machines.md).

## Problem

At 750 transactions/s per node, 1,008 new clients failed 0.3 to 11% of their first calls, and 13 to 27% with `commits`. At twice that load, 80 clients had 18 to 28% refused.
The question for separate machines was which mechanism causes that. One machine gave contradictory answers, since its throughput drifted by a factor of 2.

## Method

42 two-core VMs and 16 four-core load VMs, as before. An experimental build on 84f3c8b3, not kept, counted per second each refusal by reason and node, each dial, and each path of the writers and agents. It had switches for every suspect.
Four VMs lost over 0.9 of their two cores to their hosts. Each cell is one unchecked run of 7 to 14 s from new clients, in the order of the rows, so small differences mean nothing.

| Variant | `boards`, 63,000/s, 80 clients | `boards`, 31,500/s, 1,008 clients | `commits`, 31,500/s, 1,008 clients |
|---|---|---|---|
| Unchanged | 17.7% failed | 5.9% | 19.8% |
| No severity, and twice the targets | 28.5% | | |
| Always relays, reviews every 20 s | | 0.04% | 28.0% |
| That, and no flow control | | 7.4% | 44.8% |
| That with flow control, and 0.8 s more for guards, ceiling and orphans | | 15.7% | 13.1% |
| After a restart: no N7, guards of 0.7 s, 1 s more for orphans, all handovers announced | 37.7% | 16.2% | 29.7% |
| That, and no handovers. The slow VMs kept their leaders. | 9.4% without severity | 4.6% | 21.9% |
| No severity, handovers again | | | 31.1% |
| No handovers from here on; 8 takeovers still occurred | | | 17.8% |
| Twice the targets; no takeover | 2.9% | 0.013% with larger least windows | **0.34%** |
| Least windows of 8 and 64 requests; no takeover | | | 1.9% |
| No flow control; one takeover | | | 0.5% |
| The default targets; no takeover | **2.8%** | | |

## Causes

| Cause | Evidence | Change |
|---|---|---|
| **A handover moved all clocks.** One off a slow node was not announced, and a retried guard had raised the ceiling by up to 6.4 s, which no announcement of 0.75 s outlasts. | Each second with a takeover had 5,000 to 22,000 retried attempts, against 300 to 1,000 without. The retries made more nodes slow. | Every handover of the balancer is announced, and waits until the clock is within about 0.1 s of the ceiling. A guard lasts no longer than its orphan timeout. |
| **Every client dialled each new leader,** to [ask for its predecessors](../docs/internals/rollback-detection.md). | 1,000 to 2,500 dials in the seconds after takeovers. | The query takes a relay. |
| **Small clients left the relays** whenever their rate dipped below a tenth of `relay_start_rate`, which throttling itself causes. | Each client was connected to 40 of 42 nodes, where 12 suffice. 10,700 dials in the first second. | No least rate. Many clients are a reason too, and a client leaves only after 10 s without one. A crowded relay is reviewed every 20 s. |
| **Severity throttled healthy nodes.** One slow node of 42 is in 13% of the calls. | 45% were refused while the mean report was 15 ms: 37,000/s done, against 58,000 without severity. | It counts only while the client itself or most nodes refuse. |
| **Required orders (N7) aborted 13% of all commits,** with no takeover. | 2,028 aborts per second of 6,024 requirements. Without N7, retries fell from 2,500 to 300 per second. | An agent pauses them for 10 s once one in 17 aborts. |
| **Fixed timeouts were cliffs.** A Prepare's outcome took 310 to 460 ms on average, and guards last 400 ms. | 620 attempts per second exceeded maxCommitTs in quiet seconds, and 3,100 versions the orphan timeout. | A guard takes up to five commit latencies of what the ceiling already covers. The orphan timeout and the commit window grow by up to 1 s. |
| **The targets were below the peak of a node with many clients.** | The last rows. | They double from about 200 clients on. |

Only durations and routes change. Safety depends on none of them: a guard still needs the stored ceiling (O2), and a relayed answer is matched to its leader as before.

**Wrong guesses.** The windows of small clients looked guilty on one machine, where a run without them failed 0% instead of 20%. On separate machines that failed 45%: they do prevent a collapse.
Extending the ceiling along with the guards made each takeover worse. And the first announcements still caused 6,000 retries each, which led to the retried guards.

## Result

42 other VMs, of which fewer were starved. Both builds have the [pacing of packets](packet-pacing.md), which the first cluster lacked. The later build ran first, and the parent after a restart of all nodes. The runs are unchecked, and count from the clients' first call.

| Load | Parent: latency; failed | With the changes |
|---|---|---|
| `boards`, 31,500/s, 80 clients | 121/395; 0 | 89/230 and 95/237; 0 |
| `boards`, 63,000/s, 80 clients | 177/640; 0 | 145/433; 0 |
| `boards`, 31,500/s, 1,008 new clients | 204/1,168; 0.010% | 186/480 and 193/518; 0 |
| `commits`, 31,500/s, 1,008 clients | 426/3,737; **2.6%** | 236/922 and 225/999; 0 |
| `boards`, 63,000/s, 1,008 clients | | 455/4,065; **3.3%** |
| `boards`, 160,000/s, 80 clients | | 457/4,069; 47% |

The parent's rows show that better VMs and the pacing explain much of the difference from the first cluster. The changes were not measured one by one on these VMs.
In 30 handovers no agent's clock advanced by more than 30 ms at once. After their first 4 s, the 1,008 clients dialled at most 150 times per second.

**The doubled targets were wrong for small clusters.** Three nodes that shared one core of a busy host got 10,000/s from 500 clients, about four times their peak, in three alternating runs of 12 s:

| Targets | Done per second | p99 | Failures other than refusals and skipped steps |
|---|---|---|---|
| Doubled | 1,696; 2,900; 2,805 | 4,919; 4,719; 4,366 | 1,693; 1,034; 674 |
| Unchanged | 3,346; 2,489; 2,771 | 2,605; 2,511; 3,660 | 3; 1; 33 |

So they apply only from 200 shards on. The evidence for them there is one run in which takeovers also differed, and they deserve a comparison of their own.

Severity still acts in such a cluster. With 16 clients at 12,000/s, over twice the peak, clients of 84f3c8b3 completed 5,671, 5,196 and 4,437 calls per second, and the new ones 6,130, 4,463 and 3,747.
Their p99 was 561 to 940 against 726 to 1,185. The host slowed from run to run, and the new clients always ran second, so a small loss is not excluded.

## Not reached

- **Far above the peak, goodput on 42 machines is 44 to 76% of it.** The first seconds at 160,000/s completed 117,000/s. That fell to 52,000, and had recovered to 89,000 after 10 s, with severity at 4 and a mean report of 16 ms.
  Reads restarted because their states were gone, and synchronized rounds paused 60,000 writes per second.
- **Clocks still jump** after an election, and once did so in that overload without a takeover. I suspect C2, which moves the clock to the maxCommitTs of a version whose status shard is silent for 0.5 s.
  Waiting instead would stop a hot list for over a second.
- 1,008 clients at twice the full load fail by timeouts before they refuse much. That is the price of their higher targets.
- Flow control still has 11 mechanisms. Without the windows the cluster collapsed, and severity is what keeps the p99 of a small cluster low. I found none to delete.
- Every client still dials a node that is silent for a second, and before `upgrade finalize` each new leader.
- In the overloads of 80 clients, early copies (Q9) added about 3 to 5% to the requests, on a network without injected loss.
