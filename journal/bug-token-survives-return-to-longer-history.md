# A token of a discarded history is accepted after a return to the original store

State: fixed. 0.5.0 accepts every token after an accepted loss.

Found by a model testing [the refusal of such sessions](bug-same-id-restore-keeps-sessions.md). etcd returned to a copy that was 25 s old, the loss was accepted, and a session removed a member.
etcd then returned to the original, which was accepted too. A commit with the removal's token succeeded, although the member was back.

**Cause.** A halt stored only the lease's write count. The original's count was higher than the token's, so it seemed to continue that position.
If the original had been marked during the first halt, no second halt was stored at all. That came from reading.

**Fix.** A halt also stores the lease's last term, and an agent stores one whenever the lease has no mark with the agent's own acceptance number.

**Why it is safe.** Each term of the discarded history includes an acceptance number above that of the original's lease, so the halt skips it, and the token is refused.
Each position that the store does have is of its last term or an earlier one, so no further valid token is refused. An earlier halt is never overwritten.

**Cost.** None. The stored value already had the field.

**Test.** `TestHaltContradictsThePositionsOfAShorterCopy`, which fails without either change.
