# A commit that overtakes the start of a scan from the present is omitted

State: open.

Found by a model while it fixed [the start at the present](bug-present-start-skips-commits.md). A commit begins after the call of `ScanChanges`, and is decided before the scan's probe reaches its status shard. If the probe is answered within 100 ms, the commit counts as earlier than the call, and is omitted.
The age of a call also omits its transit to a coordinator, and its wait in a paused one, so TypeScript can omit a commit that was decided sooner than that after the call. In real runs, TypeScript omitted up to 1 of 10 commits that followed the call at once.
A commit is also omitted if the clocks jump by more than [the margin](bug-present-start-skips-commit-after-call.md) before the first probe. A program avoids all this by awaiting the first batch, or by starting from a snapshot.

**Why it stays.** Take a second run, in which the commit is acknowledged just before the call, and the probe is fast but its reply slow. The consumer sends and receives the same messages at the same times, and must omit the commit.
Only synchronized clocks could tell the runs apart. Starting earlier would deliver commits from before the call in plain use, which release 0.5.0 promised to omit.
[The time before the probe](bug-present-start-skips-commit-after-call.md) is accounted for.

**Test.** `TestPresentHasACommitThatOvertakesItsProbe`, which is expected to fail.
