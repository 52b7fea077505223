# A scan from the present skipped a commit between its call and its loop

State: fixed.

Found by a model testing [the earlier fix](bug-present-start-skips-commits.md). A program called `ScanChanges`, committed, and then iterated. The commit was missing in 20 of 20 trials, in Go and in TypeScript.
It was also missing if the loop began after 300 ms, and another consumer had read a snapshot meanwhile.

**Cause.** Both iterators are lazy, and a reply within 100 ms of the call counted as the clock at the call, although its probe was sent after the commit. The margin for jumps applied only after a takeover, but snapshots and backups move the clocks too.

**Options.** Always subtracting the whole time until the reply would sometimes deliver a commit that was acknowledged just before the call. The margin for every late reply would repeat 2 s of transactions for each distant consumer.

**Fix (F12).** If the probes are sent 0.5 ms or more after the call, the consumer subtracts the whole time until the reply.
With only the time until the probes, an overloaded host still skipped up to 2 of 10, also when the shard reported its clock at the probe's arrival. Each clock records its last step of at least 10 ms, whatever has caused it, and the margin follows from that.
TypeScript reads the age of the call only once its connection is established.

Another model found that rolling restarts during the wait move the clocks by more than that margin. After a jump, it now grows by four times the wait, up to 5 minutes (`TestPresentHasACommitFromBeforeSeveralTakeovers`).
That is an estimate: no shard knows the sum of the jumps.

**Cost.** One comparison whenever a clock observes a timestamp. A consumer gets the earlier transactions within the margin if a clock has jumped between its call and its probes. After a deferred start, it can get a commit that was decided less than one reply's transit before the call.

**Tests.** `TestPresentHasACommitBetweenTheCallAndTheFirstProbe`, `TestPresentDoesNotMoveWithASlowOwnershipCheck`, and "also if the loop begins after a commit" in TypeScript.
