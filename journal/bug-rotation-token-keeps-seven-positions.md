# During a key rotation, a token had room for only 7 unverified positions

State: fixed.

- **Found by** a model testing session tokens on real processes.
- **Symptom.** Between `switch` and `finish`, a session merged 8 tokens of the old key and exported before any call. After a return to old disks that only the last one revealed, a read returned the old value. It is now refused.
- **Cause.** Each position of the old key needs [its own element](bug-rotation-keeps-deferred-position.md). The first element had none of them, but counted toward the limit of 8.
- **Fix.** If there are 8 or more unverified positions, and all have the old key, each of the 8 elements has one.
- **Cost.** Such a token omits the verified position of the last shard, as it does outside a rotation for 8 positions that are not deferred. After `finish` it has only its timestamp, until its next call.
- **Test.** `TestTokenKeepsEightUnverifiedPositionsDuringARotation`.
