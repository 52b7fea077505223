# `node bootstrap` could not start a shard whose configuration had changed

State: fixed.

- **Found** by a model testing recovery: after one earlier demotion and the loss of all disks, the command timed out.
- **Cause.** Empty replicas passed the configuration on, and its log position counted as data.
- **Fix.** A shard awaits a bootstrap whenever all its logs are empty, and the command [replaces its configuration](bug-bootstrap-original-disk.md). That also covers a shard that has moved. It costs nothing.
- **Test.** `TestDiskFromBeforeABootstrapDoesNotReplaceLaterWrites` bootstraps three times, and `TestSimulation` does so after demotions and moves.
