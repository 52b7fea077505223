# Younger closures abort every attempt of a slow writer

State: open after an attempt.

Found by a model testing slow links. A client uploaded 3 MB at 10 Mbit/s and added to a counter, which 10 closures per second rewrote. About 25 attempts were aborted in 70 s. That case is fixed.

**Cause.** A waiter aborts a holder at most 0.64 s after a fast agent's reply (Q7), although its writer is still sending another Prepare, or is far away.
The writer also retracted its own attempts, because the upload keeps a shard silent, and its retransmissions queued further uploads.

**Failed attempt.** Longer timeouts made [other writers wait for the upload](bug-slow-upload-stalls-key.md), and were undone.

**Fix.** The retries hold the key for less time (Q10). They send the small Prepares after the large ones have been answered, and a distant writer delegates its commit.
On real processes the commit takes 5 s at 10 Mbit/s. At 3 Mbit/s it takes 25 to 31 s, where it timed out after 45 s, and the slowest other closure takes 0.1 s instead of 1.2 s.

**Safety.** A later stage is a delayed message. [The argument for delegation](lock-hand-over.md#safety-of-delegation) needs neither a closure nor a generated ID.
A build that applied both rules to every retry passed 6,000 simulated seeds.

**Cost.** The first upload is wasted. A retry in stages takes up to two more round trips. A cancellation in the first round of a delegated attempt leaves the outcome unknown.

**Still open.** A closure that *reads* the contended key and then uploads for seconds loses its lease, and the key changes in each run. It could commit only by stalling the other writers, or by reusing an earlier run's upload.
From the code, a condition on a name that is written during the upload has a similar effect, because the validation (V4) repeats the large Prepares.

**Tests.** `slowattempt_test.go`, `TestSlowWriterCommitsAmongYoungerClosures` and `TestSlowUploadDelaysOtherWritersForBoundedTime`. `TestSlowUploadOfClosureThatReadsContendedKey` is expected to fail.
