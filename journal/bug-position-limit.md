# The list pattern failed before its documented limit

State: fixed.

- **Found** by a model following the manual. Moves into one gap failed after about 2,100, although the manual permits 2,500.
- **Cause.** A decimal digit halves a gap only two or three times, so a position exceeded 1,024 bytes. The test covered only moves to the start of the gap.
- **Fix.** A digit ranges from `0` to `z`. Existing decimal positions keep their order.
- **Tests.** `TestDocumentedMoveCountFitsInAName`, with five orders of moves.
