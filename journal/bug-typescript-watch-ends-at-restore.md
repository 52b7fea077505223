# TypeScript watches and feed scans end at a restore or a key rotation

State: fixed. 0.5.0 has it.

Found by models following the runbook and testing watches. After the switch to a restored cluster, a watch threw `invalid_argument` or `unauthenticated`, and a feed scan `unauthenticated`.
A watch that was idle during a rotation of the session token key ended at its next reconnection.

**Cause.** A watch reconnected with the token of its own last snapshot, and both refusals were final.

**Fix.** Each stream takes the session's current tokens. If those are refused after a snapshot, the watch reports an interruption, and it and the session's reads continue without them.
Commits still send them, [so they stay refused](bug-go-session-loses-removal-at-restore.md). A stream that has delivered something retries `unauthenticated` for 5 minutes, if `apiToken` is a function.

**Cost.** Such a stream, if its credential is revoked while it is disconnected, reports interruptions for those 5 minutes before it throws. It gets no data meanwhile.

**Test.** "a watch reports a switch to another cluster and continues", in `watch.test.ts`.
