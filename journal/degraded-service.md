# Service on a degraded network or disk: targets and results

## Problem

A review found that answers stayed right under network and disk faults, but service did not. It set a target for each fault, at half the peak or less.
Several changes then addressed one row each. This entry checks all rows on late builds of 0.5.0.

## Method

Real processes and checked load, on four cores of a shared 32-core host with a load average of 5 to 120. No checked run had a violation. Latencies are in ms.
The review ran the zone and disk rows at 6,500 transactions/s on eight or more cores. Four cores carry 2,500/s, so those rows are a weaker test.

## Results

| Fault | Target | Review | Now | Runs | Verdict |
|---|---|---|---|---|---|
| Random delays up to 14 ms, 750/s | None fails; p50 at most 1.5 times that of a constant delay | 76% failed | None failed. 2 clients: 0.8 times for commits, 0.9 for reads. 100 clients: 1.3 and 1.4 to 1.5 on an idle VM, 1.5 and 1.7 on this host | 3 + 1 | Met with 2 clients. **With 100, met barely on the VM, and missed on this host** |
| The same, with 1% dropped and 1% duplicated | At most 0.1% fail; p99 at most 3 times | Not measured | None failed. 2 clients: commits 278 against 233, reads 178 against 106. 100 clients: 370 against 222, and 243 against 116. At most 2.1 times | 1 each | Met |
| 3% packet loss in one zone | p99 at most 3 times, within 10 s | 22 to 32 times | None failed. Worst second 97 and 33, against 42 to 61 and 29 to 75 before the fault; at most 33 from the third second on | 2 | Met |
| 30% loss of one node's packets | Its scenario passes 20 times in a row | Failed | 20 of 20. No call of about 16,000 failed in any, and each had 4 takeovers | 20 | Met |
| All syncs slow from 1 to 50 ms | At most 0.1% refused | About half for 35 s | None failed in the 45 s from the slowdown on; commits 300/756 | 1 | Met at that load; [**missed** at 6,500/s](final-check-of-0.5.md#findings) |
| A zone is paused | Worst second 1 s | 2.4 s | 997 and 713; 1,342 at a host load of 50. None failed | 3 | **Met in two runs of three** |
| It returns | The same | | 42, 69 and 244. None failed | 3 | Met |
| A few calls have short timeouts | No other call is refused | 15 to 24% | 0 of 32,872 | 3 phases | Met |
| A coordinator restarts behind HAProxy | Clients rebalance within 3 minutes | No calls | 15% of the calls after 85 s; none failed | 1 | Met |
| It loses its path to the nodes | Clients fail over within 10 s | Every commit failed | The other had the whole rate after 6 s. No read failed; commits were [measured earlier](coordinator-rebalancing.md) | 1 | Met |
| Twice the peak: goodput | 85% | 70% | Three nodes on one core, 16 clients, peak about 5,800/s: 6,600/s of 12,000. In another run 7,000 of 11,000 | 2 | Met |
| Twice the peak: p99 of admitted commits | At most 5 times normal | Up to 4.4 s | Median second 306 against 70, and about 300 against 55. After the load, normal was 16 to 29 | 2 | **Missed: 4 to 5.5 times, or 19 times the later baseline** |

The peak is the highest rate of a 4 s phase without refusals. The late seconds of an overload exceed it, since a shorter queue [raises the goodput](overload-latency.md).
Just above the peak, at 7,000/s, the third and fourth second completed only 2,700 and 4,300. Overload with 1,000 clients was not repeated; it [missed both targets](overload-latency.md) before.

With 100 clients and random delays, the nodes report the delays as queueing, and the clients choose relays. That adds two hops. Only [a lossy network](reordered-replication.md#the-tail-of-reads-under-loss) overrides the choice.
Requiring a busy processor for it was not tried, because the gain of relays for 1,000 clients would have to be measured again.

The log now writes asynchronously, which the review's filter of `fdatasync` does not delay. The filter of this run refused `io_uring`, and delayed the completions of `io_submit`.

## With the throttle of a node

[The throttle](node-throttle.md) replaced the clients' admitted share. These rows were measured again on c35acdd4 and b4e80758, on four cores of a host with a load average of 30 to 110.
The capacity of one core drifted between 2,000 and 5,500 transactions/s, also within a run, so the ratios are weak evidence.

| Fault | Result | Runs | Verdict |
|---|---|---|---|
| Random delays up to 14 ms | None failed. Commits 102/178 with 2 clients; 185/329 and 239/585 with 100. The constant delay was not repeated. | 1; 2 | No failure; the ratio is unchecked |
| The same, with loss and duplicates | At most 1 of 8,939 failed. p99 at most 2.7 times | 1; 2 | Met |
| 3% packet loss in one zone | None failed. Worst second after the tenth: 114, 161 and 92, against 901, 56 and 284 before the fault. In the first run, 655 calls were refused in one second after the loss had ended. | 3 | Met; **those refusals are unexplained** |
| A zone is paused; it returns | None failed. Worst second 2,748, 856 and 2,417; then 278, 305 and 832. Only the second run had a quiet normal phase. | 3 | Pause: **met in one run of three.** Return: met |
| Twice the peak, 16 clients | 4,904/s of 12,000, with a peak of 4,646. Median second's p99 354, against 44 to 308 at half the peak. In three runs on a slower host, 13,000/s was over three times the peak: 2,066 to 3,564/s were done, with a median p99 of 207 to 261. | 1 + 3 | Goodput met. **The p99 is 1.1 to 8 times normal** |
| Over twice the peak, 1,000 clients | 2,498/s of 8,000, with a peak of 2,682; p99 4,575. Before the throttle and other changes: 1,835/s, and five times as many timeouts. | 1 each | Goodput met; **p99 missed** |
| Twice the full load on 42 VMs, 1,005 clients | 47,000/s of 63,000; they hold 50,400. Only on 3900f7db. | 1 | Goodput met; **p99 missed** |

The other rows were not repeated on real processes. Their clients are too few for the throttle, and their tests in the model pass.

## The other goals

| Goal | State |
|---|---|
| Replication tolerates reordering and loss | [Done](reordered-replication.md) |
| Leaders, quorums and relays avoid a bad link | [Done](link-quality.md), and for [slow disk reads](bug-slow-reads-keep-leader.md) |
| Service time is told from queueing | Done; see the row of slow syncs |
| One memory pool per process | [Done for a node](memory-pool.md). A coordinator and a client keep their own budgets. |
| Items load by chunk | Not built. A request loads each item whole, and [frees what it does not use](bug-whole-items-exceed-load-budget.md). |
| Half of the 14 mechanisms of flow control | **Missed:** [11 remain](many-clients-at-full-load.md). The throttle replaced one. |
| Eleven known issues | All are fixed, and no test uses `AllowFailure`. [A narrower case of one](bug-large-fields-exceed-load-budget.md) is open. |

Three related known issues were read, and left open. [slow-candidate-delays-commits](bug-slow-candidate-delays-commits.md) has only fixes that weaken the detection of lost writes.
[hot-update-under-faults](bug-hot-update-under-faults.md) and [slow-commit-starves](bug-slow-commit-starves.md) need a lock that is not held across a client's round trip.
