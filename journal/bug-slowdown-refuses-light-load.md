# A light load is refused until a slowdown counts as normal

State: fixed.

Found by a model reviewing the fix of [replication-latency-never-relearned](bug-replication-latency-never-relearned.md).

**Symptom.** All disks or replication links become much slower, with many clients. Part of a light load is refused as overloaded for 5 to about 20 s. Calls that waited for a shard [yield to that load](bug-parked-backlog-times-out-on-idle-cluster.md) meanwhile, and can time out.

**Cause.** A node needs that long to tell a slow resource from a queue. In the model, 1,111 of 2,000 calls were refused in the 10 s after the disks' latency rose by 300 ms.

Nodes now [time their own syncs](sync-service-time.md), which ends this for slow syncs of the bundled store. The test delays reads too, as a slow link does.

**Fix.** [A step in the latency](overload-latency.md) counts as normal at once. A gradual slowdown still takes the former time.

**Tests.** `TestLightLoadIsNotRefusedWhenDisksBecomeSlower` passed 60 of 60 runs, and `TestStepInLatencyIsNoQueue` has the conditions.
