# One slow upload stalled a key for all other writers

State: fixed.

Found by a model testing the attempts at [slow-commit-starves](bug-slow-commit-starves.md), which were never released. A client uploaded 3 MB at 3 Mbit/s and added to a counter.
Another client's closures on that counter took up to 10 s, and some failed. The slow commit still timed out.

**Cause.** A slow attempt declared a hold time and renewed it, so no waiter could abort it. The abort timeout (Q7) also doubled up to 5 s.

**Fix.** Both are undone. In the latency model, the slowest closure takes 0.65 s, against 9.9 s with both and 5.0 s with the doubling alone.
In four runs of real processes on a busy host, it took 0.9 to 3.9 s, against 0.3 to 1.6 s in release 1217076. With the host overloaded, both had stalls above 7 s.

**Cost.** slow-commit-starves is open again. It fails only the slow call.

**Test.** `TestSlowUploadDelaysOtherWritersForBoundedTime`.
