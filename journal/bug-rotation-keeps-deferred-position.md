# A deferred position survived a rotation of the session token key

State: fixed.

Found by a model testing a return to old disks on real processes. It was a regression by b4c78404, and reopened [an earlier bug](bug-rotation-keeps-refused-sessions.md) for positions that no call had compared.

**Symptom.** A session's position was deferred because its shard did not answer. Between `switch` and `finish`, the session read another shard.
After `finish`, its calls failed with "older than the session token". The token stayed valid, so the application did not drop it. On real processes that stopped 16 of 16 sessions, and now stops none.

**Cause.** `FormatToken` kept the old key only for refused positions, and signed every other unverified one with the new key.

**Fix.** An unverified position of another key gets its own element. The current key signs it, and it has the ID of the original key. `Parse` ignores the position once that key is retired, and keeps the timestamp.
Until then the position is checked as before, and a refusal returns the token to the original key. So a rotation discards only what the manual says: evidence from before it.

**Rejected.** Signing such a token with the old key would let a routine rotation invalidate healthy sessions. A background probe may get no answer before `finish`.

**Cost.** During a rotation, each such position adds 101 characters.

**Tests.** `TestRotationDiscardsDeferredPosition`, which now also requires that the token stays valid, and `TestUnverifiedPositionExpiresWithItsKey`.
