# A continuous backup ignores new addresses in `cluster.yaml`

State: open.

Found by a model testing the operator's tools of 0.5.1. A backup was restored into empty nodes on other addresses, with the same cluster ID and credentials, and `cluster.yaml` was replaced. A coordinator followed.
The continuous backup kept publishing points of the old cluster, with no warning, in 3 of 3 runs. When the same nodes moved to new addresses instead, it published none until it was restarted.

**Suspected cause.** `watchClusterID` compares only the cluster ID, and the command creates its router once. The library's `followConfig` also reacts to the nodes, the seeds and the credentials directory.

No fix has been tried yet. Idea: open the backup again after those changes, so that its check of the feed's ID applies.

**Tests.** `TestReproduction/upgrades/backup-ignores-new-addresses` is expected to fail.
