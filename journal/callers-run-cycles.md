# Callers run the cycles of an idle client

## Problem

One caller's read took 0.72 ms, and the target is 0.55 times the release's 0.75. The client's part is two thread wake-ups: the caller wakes the driver of the
[event loop](event-loop.md), and the last reply wakes the driver, which wakes the caller. [An earlier attempt](cycle-pacing.md#what-did-not-help) had tried each remedy alone, within the noise.

## Design

A caller *borrows* the loop if the driver is waiting for work. It starts its operation, and runs one cycle itself, which sends the requests. The driver stays parked.
A caller that is alone also polls the sockets, and runs the cycles of its replies. Meanwhile input does not wake the driver, so the nodes' writes wake no thread either.

Polling occupies a core. A caller polls only if all of these hold:

- It has the client's only call, and the previous one ended within 0.5 ms. Then latency bounds the caller's throughput.
- Reads have recently taken less than 1.25 ms, or for a commit, commits less than 3 ms. That also ends the polling. So nothing polls on a slow network or a busy cluster.
- The process has more than two cores, and no other caller polls.

## Measurements

Six nodes on an idle 32-core VM, `jubilee bench --workload boards --coordinators 0 --keys 50000 --rate 4500 --closed-loop 1,32 --duration 2s`. Three alternating, checked runs.
Cells are medians and ranges. CPU is that of the benchmark's process, in µs per transaction, and latencies are medians in ms.

| Variant | One caller: read | Commit | CPU | 4,500/s: CPU | 32 callers: transactions/s |
|---|---|---|---|---|---|
| Before | 0.72 (0.71-0.75) | 2.58 (2.55-2.58) | 756 (711-875) | 295 (277-315) | 5,872 (5,502-6,263) |
| Callers send | 0.76 (0.71-0.80) | 2.67 (2.39-2.72) | 768 (699-814) | 282 (276-288) | 6,050 (5,814-6,232) |
| They also poll, for up to 1 ms | 0.59 (0.54-0.62) | 2.25 (2.23-2.25) | 601 (601-700) | 276 (270-284) | 6,204 (6,194-6,419) |
| For up to 4 ms, which includes commits | 0.58 (0.53-0.59) | 2.06 (1.97-2.26) | 1,065 (994-1,190) | 271 (258-273) | 6,256 (5,834-6,368) |

- **Sending alone gains nothing measurable.** It stays because polling needs it.
- **I expected polling to cost CPU.** Polling through a read is cheaper than the wake-ups that it replaces.
- With 1 ms, commits got faster although they did not poll. I did not find the reason. Some are closures, which read first.
- Polling through commits gained 8% of their latency for 77% more client CPU, so I first chose 1 ms. The next series changed that.
- The client is not what bounds 32 callers: their commits take 7 ms, nearly all of it in the nodes' cycles and syncs.

**Leaders that poll** for 250 µs while a read's heartbeat is unanswered changed one caller's read by -9%, +18% and -11% in three pairs of runs. That decides nothing, and it is not kept.

## Against the release

681ae330, which also has the nodes' [admission interval](paced-admission.md), against 8b23ec4e. The same command with 100,000 keys and `--closed-loop 1,32,2048`, in three alternating, checked runs.
The host delayed the first run of the release, and two of the new build. The runs with 4 ms lasted 1.5 s, in a cluster of their own.

| Load | | 8b23ec4e | Polling for 1 ms | For 4 ms |
|---|---|---|---|---|
| One caller | Read p50 | 0.80 (0.77-0.82) | 0.67 (0.63-0.74) | 0.58 (0.55-0.62) |
| | Commit p50 | 2.77 (2.67-2.80) | 2.56 (2.43-2.75) | 2.15 (1.94-2.21) |
| | CPU: nodes; client | 5,377; 746 | 2,849; 621 | 2,440; 1,071 |
| 4,500/s | CPU: nodes; client | 1,410; 308 | 723; 259 | |
| | Commit p50 | 6.6 (6.4-7.8) | 8.0 (7.2-8.0) | |
| 32 callers | Transactions/s | 6,184 (5,064-6,188) | 5,596 (5,355-6,091) | |
| 2,048 callers | Transactions/s | 59,482 (41,589-65,700) | 58,278 (54,411-60,923) | |
| | CPU: nodes; client | 306; 119 | 269; 115 | |

With 4 ms, the nodes saved most of what the client spent, probably because their writes wake no thread. A lone caller then has 0.73 and 0.78 times the release's
latencies, against targets of 0.55 and 0.75, and occupies most of a core.

But one limit of 4 ms is too wide. By calculation, 32 clients with one caller each would poll through 3,000 reads/s of 3 ms, which is nine cores, where the whole cluster uses five.
So each kind has a limit just above its latency in an idle cluster.

In `benchmarks/compare` with 32 callers, Jubilee did 6,123 to 6,190 transactions/s and PostgreSQL 18 did 11,008 to 12,208. That is 0.55, as in the release. Its reads take 0.3 ms and ours 3.0, and commits 5.0 against 7.2.

With those limits, 4a7d67cf against 8b23ec4e, in three alternating, checked runs of 1.5 s with `--clients 8 --closed-loop 1,8`:

| Load | | 8b23ec4e | 4a7d67cf |
|---|---|---|---|
| One caller | Read p50 | 0.84 (0.83-0.85) | 0.61 (0.52-0.69) |
| | Commit p50 | 2.88 (2.84-2.92) | 2.21 (1.95-2.26) |
| | CPU: nodes; client | 5,426; 599 | 2,784; 1,085 |
| Eight clients with one caller each | Transactions/s | 2,168 (1,869-2,272) | 2,281 (2,061-2,404) |
| | CPU: nodes; client | 2,671; 529 | 1,315; 454 |

So the ratios are 0.72 and 0.77, and the eight callers do not pay for polling.
