# The audit did not detect a library without rule V4

State: fixed.

- **Found by** a model testing histories, whose random traffic did not detect a library without V2 and V4.
- **Cause.** A violation needs shards whose clocks differ, and any traffic makes them equal. The idle trials detected a missing V2, but had no request that waits between two commits.
- **Fix.** Skew trials follow the traffic, in one round per 15 s of `--duration`. Each has three shards, of which only the first has a new leader. A closure, a blocked read, blocked conditions
  or a dependent commit then spans two commits that only real time orders.
- **Check.** Replace the case with `selectStale()` by `case false` in `writer/read.go` (V2) or `writer/attempt.go` (V4), and run the audit with `--duration 15s --faults terminate`.
  The skew trials reported `real-time-order` in 4 of 4 runs without V2, and in 10 of 12 without V4, at load averages of up to 360.

The same review closed three other gaps:

- The fault `given-up-host` resumes a paused node after `accept-loss` has given it up.
- The fault `health-reports` compares `status --check` with a commit on every shard, and kills a node that `wait-stoppable` accepts. `TestAuditFailsOnAFalseHealthReport` shows that both can fail.
- `given-up-disks` paused the clients for the whole of a short run. No traffic met the returning disks, and the test failed on a busy host for lack of reads. Clients now outlast the last fault.
