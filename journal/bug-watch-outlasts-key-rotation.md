# An open watch carries a lost session through a key rotation

State: open. 0.5.0 has it.

Found by a model [fixing the tokens of TypeScript's watches](bug-typescript-watch-keeps-retired-token.md), and reproduced by its reviewer on real processes.
A session removed a member, and opened a `Watch` stream for a key of another shard. PostgreSQL lost the removal, and the operator accepted that.
Such a session [misses the loss](bug-token-misses-loss-of-other-shard.md), so the operator rotated the session token key to end it. The coordinator then refused the session's token.
But the stream's next snapshot had a token of the new key, with which the session committed a card that the member could read.

**Cause.** A coordinator verifies the token of a stream only when that opens, and signs each snapshot with the current key. By the code, any call between `switch` and `finish` also renews its token, as an ordinary rotation requires.

**Remedy.** A restart of the coordinators after the rotation is too late, since the new token outlasts it. The [procedure](../docs/recovery.md#sessions-after-a-loss) now stops them during the rotation.

**No fix was tried**, since the bug was found after the last change of 0.5.1. A stream could end with `invalid_argument` once the key of its last token is retired. In an ordinary rotation, an idle stream would then need a new token between `switch` and `finish`.

**Test.** `TestReproduction/upgrades/watch-outlasts-key-rotation`, expected to fail. The commit succeeded in 4 of 4 runs, and in one run of 0.5.0. With the coordinator stopped during the rotation, it was refused in 3 of 3.
