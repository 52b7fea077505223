# Larger overwrites fill the disk while a merge is postponed

State: fixed.

- **Found** by a model testing the fix of [postponed-merge-fills-disk](bug-postponed-merge-fills-disk.md) on real processes.
- **Symptom.** About 90 MiB were free beside the log. Overwrites of 34 MiB of keys filled the disks in 2 of 2 runs, and 3 of 3 puts failed 10 s after the load. No loss was seen.
- **Cause.** `selectNewestRuns` needs room for the sum of its inputs above the margin, although the output can be half as large. Two runs with the overwritten keys are then never merged.
  A full node also fails to open its log, and its reserve is created again only with 64 MiB free.
- **Attempt.** Only the larger of the first and last input had to fit. In the engine's test with 128 KiB free, overwrites of 24 KiB then continued, but those of 32 to 48 KiB still used up the space.
  A merge of runs with different keys could also start, fail, and postpone smaller ones that fit. It was not kept.
- **Not built.** A merge of newer runs that releases its inputs in steps needs runs with partial key ranges, which is a new manifest.
- **Fix.** The trim, which dropped replaced records from the oldest run file by file, now applies to every run. It needs the space of one file, and none if it drops a whole file.
  A shard with a postponed merge trims its newer runs whenever the node has flushed a quarter of the free space above the margin since the last time.
- **Safety.** A trim drops only records whose keys are in a newer run, so the contents stay the same, and a run and the newer ones still hold every change since its base state. It keeps deletions that nothing replaces.
- **Result.** One run each on three processes, with one node on a tmpfs, about 350 MiB in its engine, and 50 s of random overwrites of 64 KiB values:

  | Build | Free at the start | Overwritten set | Least free space | Writes that found the disk full |
  |---|---|---|---|---|
  | Before | 150 MiB | 34 MiB | 0, from 39 s on | 9 log lines |
  | After | 150 MiB | 34 MiB | 75 MiB | None |
  | After | 100 MiB | 34 MiB | 50 MiB | None |
  | After | 150 MiB | 80 MiB | 16 MiB in the samples | 1 log line; the node recovered, and ended at 59 MiB |

- **A flaw of the first version.** The trim was a part of the merge of the newest runs, so it waited whenever that was postponed too. The test failed in 87 of 1,200 runs, and in none once the trim was a job of its own.
  The table has the first version.
- **Cost.** A trim reads the newer runs of the shard, and rewrites each file with a replaced record. Its effect on latency was not measured.
- **Tests.** `TestLargerOverwritesDoNotFillTheDiskWhileAMergeIsPostponed`, with the mutation `engine.trimNewerRuns`, and `TestCrashesOfTrimsKeepTheContentsAndTheBaseStates`.
