# Large commits beyond the rate of a slow link all time out

State: fixed.

Found by a model testing overload, as a lead of [slow-node-blocks-large-commits](bug-slow-node-blocks-large-commits.md). Of 8 commits of 1 MiB per second on a link of 2 MB/s, none completed.

**Wrong guess.** Commit was thought to wait behind Prepares in the socket. On an interface that was shaped to 16 Mbit/s, 8 callers completed 1.6 to 1.9 commits per second, so `TCP_NOTSENT_LOWAT` was not tried. 40 callers fell to 0.7.

**Cause.** The client's budget of 32 MiB was 16 s of that link, which exceeds the timeout. The connection also kept sending the Prepares of calls that had ended.

**Fix.** The budget admits what it has completed in 1.5 s, and at least 2 MiB. A connection drops a large request that has waited for three quarters of its remaining time.
About 20 s after the link slowed, 40 callers completed 1.5 commits per second, and the 8 per second completed 2.2. The excess was refused, and none timed out. A budget of 2 s and 4 MiB without the drop completed none.

**Cost.** The commits that were admitted before the slowdown still time out. Where every large commit takes over 1.5 s for another reason, a client had only 2 MiB of them in progress, or one, until [a later fix](bug-distant-large-commits-refused.md).

**Tests.** `TestSlowLinkCompletesCallsAtItsRateAndAFastOneGetsTheWholeBudget` and `TestLargeRequestThatHasWaitedForItsTimeoutIsDropped`.
