# The goodput collapses under 1,005 clients

State: open.

Found by a model measuring overload on one machine of 32 cores. 42 nodes and 1,005 clients got 17,000, 34,000 and 17,000 transactions/s, for 15 s each. The worst 3 s completed 1, 4 and 23% of 17,000/s, and 50, 30 and 21% of the calls failed without a refusal.
At most 49 calls were refused. The commit p50 was 2.8 to 4.2 s from 5 s after the overload, and about 0.1 s at half of each rate. The clients share the nodes' cores.

**Cause.** In 0.5.0, expired work was still executed, and calls were admitted late and more than once. [That is fixed](admission-by-age.md).
What remains is in the load generator. One goroutine starts all calls, and falls behind when the cores are saturated. In three runs the mean call started 2.4 to 3.4 s late, and then took 22 to 33 ms for admission and about 150 in transit, while the median node reported 12 ms.
The cluster completes up to 30,000/s until that delay reaches the timeout. From then on, calls arrive with no time left. The library sees neither that queue nor a reason to refuse.

**Tried.** Three runs each, on 32 cores. The hosts of the third to fifth rows withheld more time.

| Build | Worst 3 s, of 17,000/s | Failed without a refusal | Commit p50 before; afterwards |
|---|---|---|---|
| Capped backoff of tickets, and no synchronized rounds for ordinary reads | 1, 34, 37% | 29, 17, 18% | 160, 125, 140; 2,994, 2,638, 2,505 |
| fe796f31, with a throttle of the process's CPUs | 67, 58, 65% | 0.1, 0.1, 0.2% | 560, 126, 120; 233, 124, 122 |
| A later build without that throttle | 2, 2, 3% | 39, 26, 21% | 2,306, 177, 118; 3,455, 2,329, 2,612 |
| With it, and with higher targets for the latency | 0, 1, 3% | 43, 26, 22% | 809, 209, 168; 4,760, 4,399, 2,886 |
| The same, with the generator on its own thread | 1, 1, 3% | 41, 37, 28% | 1,525, 299, 261; 4,162, 4,070, 3,662 |
| f5d371e5, with all changes but the throttle's gains | 1, 7, 12% | 44, 17, 18% | 3,881, 202, 168; 3,791, 2,904, 3,771 |

That throttle was deleted, because it refused loads below the capacity.

**Further attempts.** On 32 cores, with a profile or another setting in most runs.

| Build | Worst 3 s, of 17,000/s | Failed without a refusal |
|---|---|---|
| Workers also start the arrivals that are due; not kept | 1, 1, 1, 3, 5% | 36 to 64% |
| That, without a `sync.Pool` in each client and without waits for the benchmark's meter; both kept | 0, 0, 4, 39, 54% | 7 to 46% |
| Those two, and one goroutine that schedules for every 16 clients (7583b772, reverted) | 29, 49, 53%; three more runs missed too many progress reports | 17, 33, 68% |

- **The clients' process is starved at the first rate already.** The kernel gives it 7 to 9 of the 32 cores, since it shares them by thread, and 17,000/s need about as many. The median commit often exceeded 0.3 s before the overload.
  With several scheduling goroutines, single ones waited 5 to 40 s to run. At 12,000/s, the first build held 100% of the rate and recovered, but 1.4% timed out.
- Each `sync.Pool` takes one global mutex after every collection. The clients' 2,000 pools were 56% of all waits for a mutex, and the meter 40%.
- The process reaches its limit of 20,000 file descriptors in every overload, because clients dial further relays. That is also why the nodes' CPU time is missing.
- Relay timeouts of eight times the length changed nothing that three runs could show.
- [On 400 machines](time-at-full-size-after-flow-control.md), where 12 clients share five cores, twice the target load does not collapse.

Untried: refusing calls that have less time left than the recent ones took. That would keep the goodput, but not drain the generator's backlog within 5 s.

**Test.** `TestReproduction/overload/many-clients-collapse` is expected to fail. It needs an idle machine.
