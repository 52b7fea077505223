# A node with slow disk reads keeps its shards

State: open after an attempt.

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

**Test.** `TestLeaderWithSlowReadsHandsOverUntilTheyAreFast` is expected to fail. A fix must also keep the leaders if all disks are slow, or if the load saturates a healthy disk.
