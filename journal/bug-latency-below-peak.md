# The latency below the peak is higher than in 0.4.0

State: open.

Found by a model measuring six nodes on one machine of 32 cores. At 40,000 transactions/s, the commit p50/p99 was 24/64, 26/76 and 29/78 ms, against 16/36, 16/36 and 19/44 in 0.4.0, with about a fifth less CPU.
In 2 of 11 runs the p99 was 1.8 and 1.9 s, and 11 and 9% failed. None of 7 runs of 0.4.0 did that.

**Suspected cause.** The intervals of the event loops cause the first symptom. Without any, the runs had 15/37, 30/118 and 18/53 ms, at about two thirds of the rate per core.
The threshold of overlapping cycles causes a part: with that of 0.4.0, three runs had 21/48 to 22/51 ms at no cost in CPU. The cause of the second symptom is unknown.

No fix has been tried yet beyond those experiments.

**Test.** None shows it.
