# A node with slow disk reads keeps its shards

State: fixed.

Found by a model testing slow disks on real processes. Each read of a table file on one leader took 0.3 to 1 s, and that node had 5 cache misses per second.
Nearly all of them timed out, while the other two replicas were idle and `status` showed the node as `ok`. With 4 s per read the node hands over, and no read failed. No data is lost.
Release 1217076 has the bug too.

**Cause.** `isDiskStalled` looks only at the duration of one file operation. A loader completes its reads one after another, so the wait in its queue exceeds
each timeout although no operation stalls. The rule for slow nodes estimates queueing from the timestamps of frames, which exclude that queue.

**Attempt.** A node with a backlog of cache misses probed its disk. If the probes were slow, it handed over, but only to peers that had measured a fast disk.
Two new fields of a frame carried these results. The failed reads of 900, about 300 of them on the slow node's shards:

| Delay per read | Before | With the attempt, two runs |
|---|---|---|
| 1 s | 296 | 18, 49 |
| 300 ms | 248 | 7, 0 |

It was not kept: with all disks slow, leaders moved in one of two runs, although no peer should have qualified. The host was overloaded, and the cause was not found.

## Fix

| Step | Rule | Reason |
|---|---|---|
| Backlog | A batch of cache misses takes 0.5 s, and 20 ms per key. | A saturated healthy disk completes more reads. A comparison of latencies would move the leaders of every busy node to an idle one. |
| Probes | The node and all its peers then read one byte of a random table file, again and again. A probe is slow from 50 ms. | A follower reads almost nothing, so it knows nothing of its disk. Permanent probes would add noise to healthy clusters. |
| Report | Frames say so after two slow probes, until none has been slow for 10 s. | |
| Handover | After five slow probes and 3 s of backlog, at a further slow probe, to peers without that report | An equally slow peer needs less than half of that time. |
| Return | The node asks for no shard, and is avoided as a relay, until its report ends. | |

The prober also replaced the probes that followed a stalled read. The two flags need cluster version 5. Safety is not involved: the rule only starts ordinary handovers.

## Measurements

Three nodes with 9 shards and caches of 12 MiB, checked load of 30 transactions/s for 70 s, one run each. A seccomp filter delayed each `pread` by 300 ms.

| Slow nodes | Build | Duration of the fault | Failed calls | Leaders |
|---|---|---|---|---|
| One | Before | To the end of the load | 1,351 of 2,095 | Stayed |
| One | After | 41 s | 110 of 2,183, all in the first 12 s | Left after 10 s, and were back within 24 s of the end of the fault |
| All | After | To the end of the load | 1,968 of 2,100 | Stayed |

**That last run found a flaw.** When the fault ended, the reports expired at different times, and two nodes counted as unfit for 0.5 s. A handover now needs a new slow probe.

**Reads that stall on all nodes.** With 8 loaders, as on 32 cores, reads of 900 ms queue for over 2.5 s. The older rule for stalls then passed the shard back and forth, in 148 elections per minute.
A stalled read now counts as a backlog and as a report of slow reads, and a node with one hands over only to a peer without that report. The test then had 3 elections in its first minute, and none in its second.
If all peers report slow reads, a leader whose reads never return keeps its shards for 10 s instead of 2.5 s.

**Limits.** A disk with reads under 50 ms keeps its leaders. The node logs the handover, but `status` still shows it as `ok`.

**Tests.** `TestLeaderWithSlowReadsHandsOverUntilTheyAreFast`, `TestLeaderStaysIfAllDisksHaveSlowReads`, `TestLeadersDoNotAlternateWhileReadsStallOnAllDisks` and `TestShardOfANodeWithSlowReadsMovesToTheOnlyFastDisk`, with the mutations `slowReads.*`.
