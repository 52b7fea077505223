# The token of `out_of_range` failed the next commit

State: fixed.

Found by a model testing [unknown commits in tokens](bug-token-omits-unknown-commit.md), which caused it. No release has it. An HTTP `Commit` with an expired ID failed with `out_of_range`.
The token of that error named the ID, so the next commit failed with `failed_precondition`.

**Cause.** The library gives such a call an unknown outcome, and the coordinator exported its session as it was.

**Fix.** The coordinator omits the ID, since the code has reported it. An ID that expires after its Commit message still gets another code, and remains.
The libraries keep the ID: their error says that the outcome is unknown, and a program may test only for that.

**Test.** `TestTokenOfAnErrorCarriesTheUnknownCommit`.
