# A write after an expired guard could precede the guard's commit

State: fixed.

- **Found by** `jubilee simulate --seeds 1000000` at 5b5d9bfb: five seeds violated serializability. We traced two.
- **Cause.** A guard outlasted the status record of its commit. Since [an earlier fix](bug-expired-id-advances-clocks.md), only the clock of the Status reply moved the guard's shard past that commit.
  The simulation removes the clocks of messages in some seeds, so a later write got a lower timestamp. A real reply always has its clock.
- **Fix.** An agent that receives an expired outcome also observes the reply's watermark (V1).
- **Safety.** The watermark is at most the reply's clock, so real processes behave as before. It also covers every collected commit:
  - A status agent issues a commitTs only at or below both its clock and its stored ceiling (O2), and a successor starts both above that ceiling (O1).
  - "Expired" leaves only after an ownership check that follows the read of the record (O3), and the attempt cannot commit later (C6).
  - The watermark is the lesser of the clock and the ceiling at that time, so it is at least the commitTs.
- **Test.** `TestRaceWriteAfterExpiredGuardFollowsItsCommit` scripts the race, also across a takeover, and detects the mutation `C3.expiredWatermark`.
  It replaces `TestWriteAfterAnExpiredGuardFollowsItsCommit`, whose five seeds would lose the race with any change to the random draws.
