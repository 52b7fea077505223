# Nodes that lost all their files formed an empty cluster

State: fixed.

- **Found** by a model reading the limits in the manual. Initial nodes that lost their data and the marker, as containers without volumes do, reported 60 of 60 saved keys as absent.
- **Cause.** They bootstrapped whenever they found no record of an earlier bootstrap.
- **Fix.** A shard without data starts only on a request, which [names the running incarnations](bug-bootstrap-original-disk.md). `jubilee node bootstrap` sends it. So does the first node, if it has durably deleted
  the permit that the creation of the cluster ID wrote. The arbiter and the markers are gone.
- **Why once.** Only one deletion succeeds. The permit is bound to its device, inode and change time, which no copy or restored file has, and to the host name and boot ID, which exclude an image of the disk.
  What remains is a rollback of that very file system, with all data directories, within one boot and 15 minutes of `init`.
- **Rejected.** Always requiring the command was built first. It also broke `init` followed by `storage` on one machine.
- **Cost.** A cluster whose nodes have copies of the files needs one more command, and so does one whose first node fails just after the deletion. A first bootstrap by the command gets a history ID, and so has 16-digit terms.
- **Tests.** `TestErasedInitialNodesDoNotFormANewCluster`, `TestPermitIsValidOnceAndInNoCopy` and `TestOnlyANewClusterHasABootstrapPermit`.
