# A coordinator's own pause ended healthy transfers

State: fixed.

Found by `TestLargeCallsWaitInsteadOfExceedingTheBudget`, which failed once at a load average of 250.

**Cause.** [The rule for stalled transfers](bug-paused-reader-exhausts-coordinators.md) took 2 s without progress for a stall of the caller, even if the coordinator itself had not run.

**Fix.** The 2 s are now 20 successive checks, so a pause of any length counts as one.

**Test.** `TestPauseOfTheServerIsNoStallOfItsPeer` suspends its process for 3 s. Before the fix, the transfer ended 15 µs after the resumption.
