# Retries of an expired ID made all logical clocks run too fast

State: fixed.

- **Found by** a model testing the commit protocol.
- **Symptom.** 500 retries per second of a conditional commit moved the clocks by 6 minutes in 40 s. That expired the lease of an export, and the guards of unrelated commits.
- **Cause.** An agent that learned that a guard's attempt had expired moved its clock to the guard's maxCommitTs, 400 ms ahead, and messages spread each jump.
- **Fix.** The agent removes the guard without moving its clock. The jump only had to order later writes after the attempt, in case it had committed and its record was collected.
  The clock of the Status reply does that already: its agent passed an ownership check, so its clock is at or above every commitTs of that shard (O1, O2), and the expired attempt cannot commit later (C6).
- **Tests.** `TestGuardOfExpiredIDDoesNotAdvanceClock`.
