# An agent that resumed from a snapshot of its memory could omit a write from a read

State: fixed.

- **Found** by a model reading why clients accept a lower commit index from the same leader. It was not reproduced on real processes.
- **Cause.** A ReadAt reused any earlier ownership check (O7), because a later owner commits above the ceiling. The original of a resumed agent commits below it.
  So the resumed agent answered without a quorum for up to 1 s of timestamps whose writes it lacked.
- **Fix.** A ReadAt reuses a check only if the agent's clock had reached its timestamp when that check started. The original shares that past, so it commits no new version at or below that timestamp.
  Any other ReadAt needs a quorum, which [exposes the resume](bug-memory-snapshot-skips-recovery.md).
- **Rejected.** Clients cannot refuse a lower commit index, since replies overtake each other. It would also protect only a client that had heard from the original.
- **Cost.** Most second rounds of a read wait for a quorum. With `peer-mix` at 3,000 transactions/s, 10 to 17% of the reads had one. On a busy host the difference was below the noise:
  the median read took 8.7 to 13.9 ms before and 8.2 to 17.2 ms after, in three alternating pairs of runs.
- **Test.** `TestRaceAdoptedCheckEndsAtItsClock`. The mutation `O7.clock` restores the former rule.
