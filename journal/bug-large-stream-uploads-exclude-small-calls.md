# One application's large uploads excluded the small calls of others

State: fixed.

Found by a model testing the coordinator's limits.

## Symptom

While a TypeScript application sent 600 commits of 1 MiB, 26 to 37% of another caller's small reads were refused. At most 96 of the commits succeeded in 30 s.

## Cause

HTTP/2 interleaved all uploads. Each held 512 KiB while it waited for a large share. Stream messages could fill 125% of the budget, and calls were admitted only below 100%.

## Fix

- A message waits as soon as its envelope gives its size.
- The incomplete requests of one connection are [limited](../docs/internals/constants.md), and so is the number that wait.
- What messages use of their extra quarter does not count against calls, and larger messages are refused first.
- The TypeScript client starts a large request only while less than 16 MiB are unsent. An upload counts for at most 2 s, so a hung coordinator does not stop the queue.
  With only the coordinator fixed, no commit succeeded in the first 10 s, which is the default timeout.

The callers behind one HTTP/2 connection of a proxy share its limit, by default 64 MiB of incomplete large requests.

## Test

`TestSlowUploadsOfOneConnectionLeaveCapacityForOthers`, `TestStreamMessagesLeaveCapacityForSmallerCallsAndMessages`, `clients/typescript/test/attempts.test.ts`.
On real processes, no small read was refused.
