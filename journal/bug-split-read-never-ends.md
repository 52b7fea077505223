# A split read times out beside light writes

State: not reached.

Found by a model testing the fix of [wide-read-is-refused](bug-wide-read-is-refused.md).

**Symptom.** On real nodes with `GOMEMLIMIT=384MiB`, one read selected fields of 20 to 40 unchanged lists of 90,000 members, and four small items that one writer changed 4 to 17 times per second.
Three of four such reads timed out after 30 s, and the other took 10 s. No answer was wrong. Without the writer, none of 30 failed.
This is a regression: release 1217076, which has no budget for loading keys, answered all 39 such reads beside the writer.

**Cause.** Each validation (V2) loads all lists again, and a write during that time requires another. A synchronized round (V5) would end that, but it needs all keys in memory at once.
The node refuses that member, and its parts are no members, so the round is canceled.

**Test.** `TestSplitReadEndsBesideWritesOfSmallItems` is expected to fail.
