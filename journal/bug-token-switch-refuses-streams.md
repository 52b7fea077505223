# A new API token still counted as anonymous

State: fixed.

- **Found** by a model testing the earlier fixes. 743 of 1,000 calls with a new token were reset.
- **Cause.** Only the handler read the token files again. The limit on anonymous requests used the loaded tokens.
- **Fix.** Both use one lookup.
- **Tests.** `TestRequestWithANewTokenIsNotAnonymousBeforeTheReload`.
