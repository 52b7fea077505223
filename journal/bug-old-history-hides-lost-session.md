# A session continued after a loss in a history that 0.4.0 had started

State: fixed.

Found by a model that reviewed the [comparison with a position's own term](bug-served-copy-hides-lost-session.md). Agents of 0.4.0 halted on a loss, were restarted, and were later upgraded.
In a second loss, one agent without its state file served the older copy first. After `accept-loss --store`, the session of a lost removal posted a card, in 2 of 2 runs. Without the first loss, it was refused.

**Cause.** A position's term is the lease's term plus the history ID. The answer to a leader query subtracted only the acceptance number, but 0.4.0 starts a history at the Unix time in milliseconds. So it found no such term, and compared nothing.

**Fix.** The answer subtracts the whole ID. Without a halt, that is the ID of the held lease. A halt record has the low 32 bits in the field of the leader's ID, and its last term gives the others.
A term below that ID is of a history that an earlier release has ended, and counts as lost. This replaces the two comparisons of [acceptance numbers](bug-old-halt-hides-lost-session.md).

**Safety.** Clients compare a leader's ID only in their own term, and no position has the term of a halt. A lease has fewer than 2^32 terms. In a history that this release or 0.5.0 has started, the field is 0, and the answers are as before.

**Cost.** A token from before a halt of 0.4.0 is refused if it is first used after the upgrade, as is one from before a halt of 0.5.0.

**Tests.** `TestPositionsAreComparedInAHistoryOfRelease040` detects the mutations `history.haltedOffset` and `history.heldOffset`. `TestReproduction/upgrades/old-history-hides-lost-session` passed 2 of 2 runs with the fix.
