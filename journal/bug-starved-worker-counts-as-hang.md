# The simulation reported a starved thread as a hang

State: fixed.

- **Found by** a run of 1,000,000 seeds at faa8e1bc, under `nice -n 19` at a load average of 130. It stopped at seed 2653016 with "one event does not end". Alone, that seed passes in 44 ms.
- **Cause.** The supervisor counted 5 s without an event as an endless loop, although the worker's thread may have had no CPU. That also could make a mutation count as detected.
- **Fix.** The supervisor replays the seed in another goroutine, and reports a hang if that stalls too. A seed is deterministic, so an endless loop always repeats.
- **Rejected.** A longer limit would only make the false report rarer, and would delay every real one.
- **Test.** `TestOnlyARepeatedStallIsAHang`.
