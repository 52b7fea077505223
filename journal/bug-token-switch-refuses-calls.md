# A token rotation refused calls

State: fixed.

- **Found** by the audit: a `switch` soon after `begin` gave 14 and 122 refused calls. The manual then told operators to wait for a log line.
- **Cause.** A process polls its files, so it loads a change up to 0.8 s after another process has begun to use it.
- **Fix.** Before it refuses an API token or a session token, a process checks it against the present content of its files. That content does not replace the loaded secrets, since a copy may be in progress. The cost is three small file reads for each invalid token, one token at a time.
- **Tests.** `TestNewSecretsAreAcceptedBeforeTheirReload`.
