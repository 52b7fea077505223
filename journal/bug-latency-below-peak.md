# The latency below the peak is higher than in 0.4.0

State: open.

Found by a model measuring six nodes on one machine of 32 cores. At 40,000 transactions/s, the commit p50/p99 was 24/64, 26/76 and 29/78 ms, against 16/36, 16/36 and 19/44 in 0.4.0, with about a fifth less CPU.
In 2 of 11 runs the p99 was 1.8 and 1.9 s, and 11 and 9% failed. None of 7 runs of 0.4.0 did that.

**Cause.** 0.5.0 forms larger batches, which save CPU time and add latency. Input also waited for long cycles of the driver, and above a utilization of 1.8 for two intervals.
The runs that failed calls were overloads of a VM that had lost a third of its capacity, to its host's first backing of memory or to other tenants. [overlapping-cycles.md](overlapping-cycles.md) has the measurements of both.

**Partial fix.** Another thread takes the input once a cycle has had 400 µs of work. Commits take 23/54 ms instead of 26/78, with a tenth more CPU time, which is still less than 0.4.0 needs.
Every variant that reached the latency of 0.4.0 also needed its CPU time.

**Test.** `TestOnlyLongCyclesOfABusyLoopOverlap` and `TestOverlappingCyclesProposeWithinOneAdmissionInterval` fail without the change. None shows what remains, which only a benchmark can.
