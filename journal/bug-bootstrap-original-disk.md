# A disk from before `node bootstrap` replaced two current replicas

State: fixed.

- **Found** by a model testing recovery. After the bootstrap of three erased nodes, one restarted with its earlier disk. It had the highest term, and 42 of 60 later writes were lost.
- **Cause.** The command gave each node a permit to start at generation 0 and term 0 again.
- **Fix.** The command forces a configuration, and so starts a [history](bug-accept-loss-original-disk.md). That configuration names the incarnations that have reported empty logs. Only they keep
  their replicas and may start empty, so the command needs no stored permit, and has no effect on a later loss.
- **Cost.** A node that returns with an earlier disk replaces its replicas, and [keeps a copy](bug-abandoned-history-deleted.md).
- **Tests.** `TestDiskFromBeforeABootstrapDoesNotReplaceLaterWrites` failed for 12 of 12 seeds. `TestSimulation` has the same fault.
