# Sessions kept their old token through a key rotation

State: fixed.

Found by a model testing the TypeScript client under faults.

## Symptom

A session that only read unchanged keys during a rotation of the session token key failed every call after `finish`.

## Cause

It took the token of a reply only if that had a higher timestamp.

## Fix

A reply's token also wins at an equal timestamp. One that is passed to `mergeToken` does not, since it may have the old key.

## Test

"a reply renews a token of the same timestamp" in `clients/typescript/test/outcome.test.ts`.
