# A session continued after a loss if an agent had served the older copy first

State: fixed.

Found by a model that read the rule of [another bug](bug-session-outlasts-accepted-store-loss.md). PostgreSQL returned to a copy from before a removal. One agent without its state file ran on it for 16 s, and then the others started and halted it.
After `accept-loss --store`, the session of the removal posted a card, in 3 of 3 runs. With all agents started together, it was refused.

**Cause.** A halt record has only the last term and write count. The lone agent had taken both past the session's position, in terms with the same numbers as the lost ones.

| Option | Assessment |
|---|---|
| The agent with the evidence lowers the recorded count | It does not know where the copies diverged, and another agent may record the halt first. |
| Refuse every earlier session | An acceptance without a loss would end all of them. |
| **Compare the position with its own term** | Chosen. The lease and its archives already list the process and the last write count of every term. |

**Fix.** If a leader query spans a halt, the answer also states the process of the queried term, and a start index of at most that term's last count, less one. Clients apply their existing rules to both.

**Safety.** A holder that survives a return to a copy sees a lower count or a lost batch, and halts. So a copy serves only in a new term. A lost position is then of a later term than the copy's, which has another process or none,
or of the copy's term, which ends at the copy's count. A write after the copy has at least that count less one. The new values can only add refusals, and only after an acceptance.

**Cost.** One or two reads per such query, within the same 1 s. An acceptance also ends the sessions whose last reply was within 0.4 s before an earlier takeover.

**Limits.** If those reads fail, only the halt record is compared. Before the halt, the [undetected rollback](bug-outside-store-rollback-undetected.md) remains.

**Tests.** `TestEndedTermsContradictPositionsThatAServedCopyHasOvertaken` asserts that the halt record alone misses both lost positions, and detects the mutations `history.endedCount` and `history.endedProcess`.
`TestReproduction/upgrades/served-copy-hides-lost-session` failed 3 of 3 runs without the fix, and passed 3 of 3 with it.
