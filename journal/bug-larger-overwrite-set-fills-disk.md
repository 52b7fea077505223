# Larger overwrites fill the disk while a merge is postponed

State: open after an attempt.

- **Found** by a model testing the fix of [postponed-merge-fills-disk](bug-postponed-merge-fills-disk.md) on real processes.
- **Symptom.** About 90 MiB were free beside the log. Overwrites of 34 MiB of keys filled the disks in 2 of 2 runs, and 3 of 3 puts failed 10 s after the load. No loss was seen.
- **Cause.** `selectNewestRuns` needs room for the sum of its inputs above the margin, although the output can be half as large. Two runs with the overwritten keys are then never merged.
  A full node also fails to open its log, and its reserve is created again only with 64 MiB free.
- **Attempt.** Only the larger of the first and last input had to fit. In the engine's test with 128 KiB free, overwrites of 24 KiB then continued, but those of 32 to 48 KiB still used up the space.
  A merge of runs with different keys could also start, fail, and postpone smaller ones that fit. It was not kept.
- **Left to try.** A merge of newer runs that releases its inputs in steps, as the merge of all runs does.
- **Test.** `TestLargerOverwritesDoNotFillTheDiskWhileAMergeIsPostponed` is expected to fail.
