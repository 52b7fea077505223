# A token with a retired key hid a rollback

State: fixed.

- **Found by** a model testing [merged tokens](bug-merged-token-misses-rollback.md).
- **Symptom.** After all disks had returned to old copies, a TypeScript session merged three tokens: a retired one, one that reveals the rollback, and a newer one. On real processes it read old data in 6 of 6 orders, and now fails in all.
- **Cause.** After an invalid token, the client repeated the request with only the newest.
- **Fix.** It verifies each of the other tokens by a read without keys, and omits only the invalid ones.
- **Elsewhere.** The board example discarded all of a user's token cookies if one was invalid, and now merges each by itself, as the command line does. Go and the API refuse the whole argument, and execute nothing.
  Since 7ff0dc0, a TypeScript commit that succeeded through the settlement of its own ID did not extend the session's token. It does again.
- **Cost.** The first call after such a merge sends one more request per token.
- **Tests.** "an invalid token does not displace the valid ones" and "a commit that its settlement finds committed extends the token" in `clients/typescript/test/token.test.ts`, and `TestTokenCookiesAreVerifiedAndMerged`.
