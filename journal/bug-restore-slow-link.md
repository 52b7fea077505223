# A restore of large items failed over a slow link

State: fixed.

- **Found by** a model testing the backup tools.
- **Symptom.** 110 items of 4 MiB over 100 Mbit/s: the run failed after 121 s, with 1.4 GiB sent, and left the cluster closed.
- **Cause.** 64 batches were always in progress, and only their item count could shrink. They outlasted their guards, and were sent again until one timed out.
- **Fix.** A second congestion window counts the bytes in progress, down to one batch. The same restore took 58 s, and sent 588 MiB for 440 MiB of items.
- **Cost.** On loopback, in three alternating runs on a busy machine, an import of 200 items of 1 MB took 2.1 to 2.9 s instead of 2.2 to 3.3 s, and one of 600,000 small items 2.7 to 3.6 s instead of 2.7 to 3.8 s.
- **Tests.** `TestLargeItemsInProgressAreBoundedUntilOneCommits`.
- **Later measurement.** 0.5.0 took 139 to 164 s for the same restore, for [another reason](bug-restore-repeats-large-batches.md).
