# Reads of 200 cards timed out with no hot key

State: fixed.

Found by a model testing the [clock-free real-time order](bug-real-time-order-needs-clocks.md). 500 cards were each written once per second, and a client 80 ms away read 200 of them five times a second. 118 of 125 reads timed out, and writes took up to 1 s.

**Cause.** A read ended only in a round in which none of its keys had a new write. The budgets for delaying writes were per key, so no read got all its keys delayed at once.

**Fix and cost.** [Synchronized rounds](bug-hot-key-reads-starve.md). None of 125 reads fails, and they take 4 rounds.

**Test.** `TestConcurrentDistantReadsEndInFourRounds`.
