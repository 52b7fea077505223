# A post committed after a removal whose ID was out of range

State: fixed.

Found by a model testing the clients.

## Symptom

A removal had a stored ID that had expired, or was from a clock 11 minutes ahead. It ended with an unknown outcome. The session's next post committed, and the
contractor read the card with the old access list: in 8 of 8 runs, through the command line and TypeScript.

## Cause

Both clients left such an ID out of the unknown commits on purpose, because the session could never settle it.

## Fix

Every commit that ends unknown enters its session's unknown commits. The cost is that an ID that is out of range blocks the session's commits until it is waived.

The first version broke the coordinator, which took an unknown commit in the session as proof that the ID had expired during the call, and so never answered
`out_of_range`. The error now states that, with `ErrIDExpiredDuringCall`.

## Test

`TestOutOfRangeIDBlocksItsSessionUntilItIsWaived`, `TestClientCommands`, `TestExpiryErrorStatesWhetherTheCallMayHaveCommitted`, and
`clients/typescript/test/predecessor.test.ts`. The simulation's check of session order no longer exempts these IDs.
