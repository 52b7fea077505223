# A session continued if agents of an earlier release had halted on the loss

State: fixed.

Found by a model that reviewed the [halt records](bug-session-outlasts-accepted-store-loss.md). Agents halted on an older copy of PostgreSQL, and were upgraded 15 s later.
After `accept-loss --store`, the session of a lost removal posted a card, in 2 of 2 runs from 0.5.0 and 1 of 1 from 0.4.0. It was refused if the agents were upgraded before they saw the copy.

**Cause.** Earlier releases mark a lease without a halt record, and this one takes a mark as proof of that record. Each mark also raises the write count, so the next term started above the session's position.

**Fix.** If a leader query spans an acceptance, and no record describes the end of the queried history, the answer contradicts every position of that history. The count before the marks cannot be recovered.

**Safety.** This release stores the record before a lease leaves its number, so the rule applies only to a halt under an earlier one. It can only add refusals. A failed scan adds none.

**Cost.** Such an acceptance ends intact sessions too. That includes a token from before an acceptance under 0.5.0 that is first used after the upgrade.

**Tests.** `TestHaltWithoutARecordContradictsEarlierPositions` detects the mutations `history.unrecordedHalt` and `history.unrecordedFirstHalt`. With the fix, `TestReproduction/upgrades/old-halt-hides-lost-session` passed 2 of 2 runs from 0.4.0 and 1 of 1 from 0.5.0.
