# Some calls of a light load still fail 30 s after all disks have become very slow

State: open after an attempt.

Found by `TestLightLoadOfManyClientsResumesOnSlowerDisks`, in 13 of 104 runs at 1e36a20. Between 30 and 40 s after the syncs rose from 130 to 600 ms, up to 5% of the calls were refused or timed out.
It is what remains of [a lasting refusal of a third of them](bug-replication-latency-never-relearned.md).
With syncs of 400 ms, one call of `TestSlowDisksCauseNoRefusalOfALightLoad` timed out in 1 of 54 runs.

**Cause.** Not found.

**Attempt.** Without the early copies of rule Q9, 9 of 55 runs failed, so they are not the cause.

**Tests.** Both keep the assertion that every call succeeds, which is allowed to fail. They fail if 20% and 5% of the calls do.
