# Callers run the cycles of an idle client

## Problem

One caller's read took 0.72 ms, and the target is 0.55 times the release's 0.75. The client's part is two thread wake-ups: the caller wakes the driver of the
[event loop](event-loop.md), and the last reply wakes the driver, which wakes the caller. [An earlier attempt](cycle-pacing.md#what-did-not-help) had tried each remedy alone, within the noise.

## Design

A caller *borrows* the loop if the driver is waiting for work. It starts its operation, and runs one cycle itself, which sends the requests. The driver stays parked.
A caller that is alone also polls the sockets, and runs the cycles of its replies. Meanwhile input does not wake the driver, so the nodes' writes wake no thread either.

Polling occupies a core. A caller polls only if all of these hold:

- It has the client's only call, and the previous one ended within 0.5 ms. Then latency bounds the caller's throughput.
- Operations of its kind, reads or commits, have recently taken less than 1 ms. So nothing polls across a slow network.
- The process has more than two cores.

## Measurements

Six nodes on an idle 32-core VM, `jubilee bench --workload boards --coordinators 0 --keys 50000 --rate 4500 --closed-loop 1,32 --duration 2s`. Three alternating, checked runs.
Cells are medians and ranges. CPU is that of the benchmark's process, in µs per transaction, and latencies are medians in ms.

| Variant | One caller: read | Commit | CPU | 4,500/s: CPU | 32 callers: transactions/s |
|---|---|---|---|---|---|
| Before | 0.72 (0.71-0.75) | 2.58 (2.55-2.58) | 756 (711-875) | 295 (277-315) | 5,872 (5,502-6,263) |
| Callers send | 0.76 (0.71-0.80) | 2.67 (2.39-2.72) | 768 (699-814) | 282 (276-288) | 6,050 (5,814-6,232) |
| **They also poll, for up to 1 ms** | 0.59 (0.54-0.62) | 2.25 (2.23-2.25) | 601 (601-700) | 276 (270-284) | 6,204 (6,194-6,419) |
| For up to 4 ms, which includes commits | 0.58 (0.53-0.59) | 2.06 (1.97-2.26) | 1,065 (994-1,190) | 271 (258-273) | 6,256 (5,834-6,368) |

- **Sending alone gains nothing measurable.** It stays because polling needs it.
- **I expected polling to cost CPU.** Polling through a read is cheaper than the wake-ups that it replaces.
- Commits got faster although they do not poll. I did not find the reason. Some are closures, which read first.
- Polling through commits would gain 8% of their latency for 77% more client CPU. It is not used.
- The client is not what bounds 32 callers: their commits take 7 ms, nearly all of it in the nodes' cycles and syncs.

**Leaders that poll** for 250 µs while a read's heartbeat is unanswered changed one caller's read by -9%, +18% and -11% in three pairs of runs. That decides nothing, and it is not kept.
