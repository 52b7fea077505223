# TypeScript streams end when the credential that their client has left is revoked

State: fixed.

Found by a model testing service credentials. It added a credential, gave its token to the client's `apiToken` function, and revoked the old one 5 s later.
All 20 watches and the feed scan threw `permission_denied` in 2 of 2 runs, while reads succeeded. In one run of `restore --discard-writes`, the streams of a service token ended likewise.

**Cause.** A stream keeps the token with which it was opened. `StreamRetries` repeats it after `unauthenticated`, but a revocation ends it with `permission_denied`.

**Fix.** `StreamRetries` repeats a denied stream once for each change of the API token. A revocation of the current token still ends it.

**Tests.** "a watch and a feed scan outlast the revocation of a replaced credential, but not of the current one" in `credential.test.ts` failed without the fix. On real processes: `TestReproduction/connectors/typescript-watch-ends-at-credential-change`.
