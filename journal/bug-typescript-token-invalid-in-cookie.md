# An exported token was not valid in a cookie

State: fixed.

- **Found by** a model testing [merged tokens](bug-merged-token-misses-rollback.md).
- **Symptom.** After overlapping calls or a merge, a token had commas, which strict cookie libraries refuse. On real processes, 100 of 100 TypeScript tokens needed escaping after three concurrent commits, and now none does.
- **Cause.** 7ff0dc0 joined the unverified elements of a token with commas, in TypeScript and in Go.
- **Fix.** Both join them with periods, and every parser accepts both separators. A token has at most 807 characters.
- **Tests.** `TestTokenKeepsUnverifiedPositions`, `TestElementsOfOneTokenMerge`, and "overlapping calls leave a bounded number of tokens" in `clients/typescript/test/token.test.ts`.
