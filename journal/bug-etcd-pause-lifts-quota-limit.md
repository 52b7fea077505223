# A pause of etcd turned off the limit on its usage

State: fixed.

- **Found** by a model testing outside stores. A member with 73% of its quota in use was paused for 2.8 s. Waiting commits then filled it, and its alarm stopped all applications' writes.
- **Cause.** A probe without a status stored a quota of 0, which means no limit.
- **Fix.** Such a probe keeps the last usage, and the bytes written since then still count. That usage is ignored once another member reports a later one, so a member that stays down stops no writes.
  A user who may not read the status has no limit, as before.
- **Result.** On real processes, the one run before failed. The two runs after raised no alarm; in the last, three pauses left the usage at 76%.
- **Cost.** While no member answers a probe, an agent refuses data once it has written its share of the remaining space.
- **Tests.** `TestFailedProbeKeepsTheUsageUntilAnotherMemberReportsALaterOne`, and the mutations `etcd.keepUsage` and `etcd.ignoreStaleUsage`.
