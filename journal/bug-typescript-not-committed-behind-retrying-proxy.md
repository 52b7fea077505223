# `NotCommittedError` for a committed transaction

State: fixed.

Found by a model testing the TypeScript client under faults.

## Symptom

A proxy lost the reply of a commit, and repeated the request at an overloaded coordinator. The client threw `NotCommittedError`, in 5 of 5 tries.

## Cause

With a generated ID, the client took a refusal that is not final as proof that no copy had committed.

## Fix

Once it has made an attempt, the client throws `NotCommittedError` only after a final abort.

| Refusal | Result |
|---|---|
| `resource_exhausted`, `unauthenticated` | The outcome is unknown, also with a caller's ID. |
| `invalid_argument` of a generated ID | The client settles the ID, and reports that outcome. |
| `out_of_range` of a generated ID | The outcome is unknown. Replacing such an ID was wrong, whether it was [from the future](bug-typescript-future-id-replaced.md) or [expired](bug-typescript-commit-twice-after-suspend.md). |

A generated ID that was never sent is not returned, since it could still commit.

The cost: a commit that is refused as overloaded until its timeout needs a retry with its ID, or a `settle`.

## Test

`clients/typescript/test/outcome.test.ts`.
