# A retry loop posts the card after its removal was aborted

State: unchanged by decision. No promise is broken.

Found by a model testing the manual's caveats on real processes. A removal times out, and the session posts a card in a loop that repeats after every `ErrNotCommitted`.
The first post aborts the removal and fails with `ErrPredecessorAborted`. The second commits, and the member reads it: 5 of 5 trials, also after [the change of the tokens](bug-token-omits-unknown-commit.md).

The removal never commits, and the program was told so before it sent the second post. That differs from the tokens' bug, in which no result showed the leak.

**Why the session cannot stop it.** The manual of 0.5.0 says that later commits proceed. Take a program whose aborted commit was a view counter. It reads the error, finds that its post does not depend on
the counter, and repeats the post. It makes the same calls as the faulty loop. Any rule that refuses the loop refuses this program too, and since neither acknowledges, both then fail for ever.

| Option, none built | Why not |
|---|---|
| Fail every commit until `WaiveUnknownCommit` or `Settle`. | The repeated removal, which the manual asks for, would fail too. The member would keep his access, and the session could write nothing. A cookie would fail for ever, since HTTP has no waiver. |
| Fail only the identical request, until another commit succeeds. | It blocks the program above, and a repeated removal that is itself the first to fail. A closure has no request before it runs, and a token has no digest. |
| Let the error not match `ErrNotCommitted`. | Programs would take it for a refusal or an unknown outcome, and repeat it as well. |
| Repeat the removal for the program. | It could apply a write that the program has given up, and a token has no writes. |

**What changed.** The manual's table of errors said "Start again with a new ID" for every `ErrNotCommitted`, which invites that loop. It now says to look at the cause first.
A post that must never commit without its removal names it in `AfterTransactionIDs`. That fails on every repetition.

**Tests.** `TestReportedAbortDoesNotFailLaterCommits` and `TestTokenCarriesAnUnknownCommit` require the present behavior.
