# A TypeScript call that needed 5 s failed within its 10 s

State: fixed.

Found by a model reading the TypeScript client.

## Cause

The attempts lasted 2, 4 and 4 s, and each began the work again.

## Fix

The timeouts double only within the first 40% of a call, and the last attempt gets the rest: 2, 2 and 6 s. Two hung coordinators are still tolerated.
A call that needs 3 s now ends after 7 s in place of 5 s. One that needs more than 60% of `timeoutMs` still fails.

## Test

"a call of ... succeeds within ..." in `clients/typescript/test/attempts.test.ts`.
