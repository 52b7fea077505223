# Five deviations from the documented outcomes

State: fixed.

Found by a model testing the protocol on a healthy cluster.

## Symptom

1. A generated ID committed after `ErrNotCommitted`: see [its entry](bug-generated-id-not-aborted.md).
2. The canceled retry of a closure matched both `ErrNotCommitted` and `ErrOutcomeUnknown`.
3. A closure under a committed ID failed with `ErrInvalidArgument`, because it appended to its own earlier write.
4. Of two concurrent submissions of one addition above 2^62, one was refused as an overflow.
5. After an acknowledged deletion, an addition was refused as an overflow of the deleted counter.

## Cause

In 2, the closure's error, from a nested transaction, became the cause of the unknown outcome with its class. In 3, the refusal did not look the ID up. In 4 and 5, the agent's
limit check counted other attempts of the same ID, and used the folded item without a refresh.

## Fix

An unknown outcome hides the opposite class of its cause. An invalid closure first asks whether its ID is committed.

The limit check omits the other attempts of its ID, since at most one of them commits. Before it refuses, it refreshes the key's undecided versions, and checks the
newest committed state. That is safe because the write commits above every version that the agent knows to be committed. The cost is one status query before such a refusal, which
waits if that shard is unreachable.

## Test

`outcome_test.go` and `internal/protocol/agent/limits_test.go`.
