# Some calls of a light load failed after all disks had become very slow

State: fixed.

Found by `TestLightLoadOfManyClientsResumesOnSlowerDisks`, in 13 of 104 runs at 1e36a20. Between 30 and 40 s after the syncs rose from 130 to 600 ms, up to 5% of the calls were refused or timed out.
With syncs of 400 ms, a call of `TestSlowDisksCauseNoRefusalOfALightLoad` timed out in 41 of 1,000 runs.

**Causes.** The window of a whole client is meant for queues in the client and on the way, but it followed the whole latency of the replies. A Begin takes one sync, and a Prepare up to three.
So Prepares looked queued, although no node reported a queue, and the window fell to 2 requests.

Also, a slow shard is marked down, and its attempts and probes are then given up. Their results were ignored, so the shard stayed down for another round trip or two.

**Fix.** Each reply reports its time in the agent, and that window follows only the rest. That left 1 failure in 1,000 runs. The first result of a request that was given up now marks its shard up.

**Cost.** Three or four bytes in a reply that took over 1 ms. The refusals in the [first seconds of a slowdown](bug-replication-latency-never-relearned.md) remain.

**Tests.** Those two, `TestSlowDisksDoNotShrinkTheWindowOfTheWholeClient` and `TestLateResultMarksItsShardUpOnce`.
