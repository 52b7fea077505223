# A write after an expired guard could precede the guard's commit

State: fixed.

- **Found by** `jubilee simulate --seeds 1000000` at 5b5d9bfb: five seeds violated serializability. We traced two.
- **Cause.** A guard outlasted the status record of its commit. Since [an earlier fix](bug-expired-id-advances-clocks.md), only the clock of the Status reply moved the guard's shard past that commit.
  The simulation removes the clocks of messages in some seeds, so a later write got a lower timestamp. A real reply always has its clock.
- **Fix.** An agent that receives an expired outcome also observes the reply's watermark (V1).
- **Safety.** The watermark is at most the reply's clock, so real processes behave as before. We did not prove that it covers every collected commit.
- **Test.** `TestWriteAfterAnExpiredGuardFollowsItsCommit` has the five seeds.
