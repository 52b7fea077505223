# The tokens of a watch repeated a resolved commit

State: fixed.

Found by a model testing [unknown commits in tokens](bug-token-omits-unknown-commit.md), which caused it. No release has it. An HTTP caller kept the newest token of its user, also from snapshots.
Its watch had started with an unknown commit, which then committed. Once that ID had expired, 10 of 10 posts failed with `failed_precondition`. Now none fails.

**Cause.** A stream keeps one session, and only a commit resolved the IDs of a session. `Read` kept a committed ID too, so a user who only read until it expired got one false failure.

**Fix.** The coordinator asks for the outcomes of such IDs before each snapshot and each `Read`, and replaces a committed one with its timestamp.
An aborted or expired ID stays in the token of a `Read` and of a watch's first snapshot. Before the next snapshot an `interruption` reports it, and it leaves.

| Rejected | Reason |
|---|---|
| No IDs in the tokens of a watch | A caller that replaces its cookie could post before a removal in transit. |
| Keep aborted IDs | The watch cannot learn that a commit has reported them, so every post would fail. |
| End the watch with an error | Callers take `failed_precondition` for the loss of access. |

**Safety.** The queries abort nothing. The timestamp rises before a committed ID leaves, and the interruption is a result that reports a failed one, so [the argument of T2](../docs/internals/protocol/tokens.md) is unchanged.
A caller that ignores interruptions and replaces its token with a snapshot's loses that report. It also loses every unknown commit after the start of the watch, so the manual says to merge these tokens.

**Cost.** None without an unknown commit in the token. With one, a round trip before each `Read` and snapshot, of at most 20 ms and 500 ms. A `Read` whose query takes longer keeps the ID.

**Tests.** `TestWatchKeepsAnUnknownCommitOnlyUntilItIsResolved` and `TestReadReplacesOnlyACommittedIDWithItsTimestamp`, with the mutations `T2.watchFailed`, `T2.firstSnapshot` and `T2.readCommitted`.
