# A distant client could not read a new card under a busy access list

State: fixed.

Found by a model testing the [clock-free real-time order](bug-real-time-order-needs-clocks.md). One list took 300 writes/s, and a client 160 ms away read each new card with a condition on it. 174 of 200 reads timed out.

**Cause.** From the second validation on, all shards were read again, so the list had a recent write in every round.

**Fix.** A validation reads only the shards that V2 requires, here the card's. [Synchronized rounds](bug-hot-key-reads-starve.md) end the reads for which that does not suffice. None of 200 reads fails, and they take 3 rounds.

**Cost.** None beyond that of those rounds.

**Test.** `TestConcurrentDistantReadsEndInFourRounds`.
