# Overwrites fill the disk while a merge is postponed

State: fixed.

- **Found by** a model testing [the fix for merges on nearly full disks](bug-merge-fills-low-disk.md).
- **Symptom.** One shard had 230 MiB in its oldest run, about 100 MiB of later keys in newer runs, and 170 or 150 MiB free. Overwrites of 6 MiB of keys filled all three disks
  within a minute. In both runs, 3 of 3 puts failed 10 s after the load. No loss was seen.
- **Cause.** The last step of a merge of all runs copies every newer record beyond the oldest run's last key, so it did not fit and was postponed.
  A merge of newer runs was due only above 64 runs, so nothing dropped the values that those replaced in each other.
- **Fix.** While its merge of all is postponed, a shard merges up to 16 of its newest runs whose total size fits the free space above the margin.
  The oldest input has at most twice the size of the others, so a large run is not rewritten after every flush.
- **Safety.** Only the choice of inputs is new. `mergeAdjacentRuns` keeps deletions and the purge time. Each merge lowers the run count, and one that does not fit is postponed like any other.
- **Test.** `TestOverwritesDoNotFillTheDiskWhileAMergeIsPostponed`. On three processes, one run each with 170 and 150 MiB free had no disk failure in 120 s of overwrites,
  and 0 of 3 puts failed. The engine ended at 357 to 363 MiB, where it had grown to 465.
- **Cost.** A shard with a postponed merge can merge after every flush. The latency of that was not measured. The merged runs keep fewer base states, so a catch-up may send more.
- **Limit.** Replaced values in a newer run that is too large for the free space stayed until space was added, so overwrites of more live data [filled the disk](bug-larger-overwrite-set-fills-disk.md).
