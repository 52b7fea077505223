# Overwrites fill the disk while a merge is postponed

State: not reached.

- **Found by** a model testing [the fix for merges on nearly full disks](bug-merge-fills-low-disk.md).
- **Symptom.** One shard had 230 MiB in its oldest run, about 100 MiB of later keys in newer runs, and 170 or 150 MiB free. Overwrites of 6 MiB of keys filled all three disks
  within a minute. In both runs, 3 of 3 puts failed 10 s after the load. No loss was seen.
- **Cause.** The last step of a merge of all runs copies every newer record beyond the oldest run's last key, so it did not fit and was postponed.
  A merge of newer runs was due only above 64 runs, so nothing dropped the values that those replaced in each other.
- **Test.** `TestOverwritesDoNotFillTheDiskWhileAMergeIsPostponed` is expected to fail.
