# A continuous backup ignores new addresses in `cluster.yaml`

State: fixed.

Found by a model testing the operator's tools of 0.5.1. A backup was restored into empty nodes on other addresses, with the same cluster ID and credentials, and `cluster.yaml` was replaced. A coordinator followed.
The continuous backup kept publishing points of the old cluster, with no warning, in 3 of 3 runs. When the same nodes moved to new addresses instead, it published none until it was restarted.

**Cause.** `watchClusterID` compares only the cluster ID, and the command creates its router once. The library's `followConfig` also reacts to the nodes, the seeds and the credentials directory.

**Fix.** The library and the command share `Config.HasSameConnections`. After such a change, the command connects and opens the backup again. It continues with moved nodes, and exits with 2 at a restored cluster, which lacks its feed.

A review then found that the command exited with 2, which systemd does not restart, if the new credentials arrived after `cluster.yaml`. It now logs an error and retries once per point interval.
It does not keep its earlier connections meanwhile, since the applications may have left that cluster.

**Cost.** The metrics listener restarts too.

**Tests.** `TestContinuousBackupWatchesEverySettingOfItsConnections` and `TestContinuousBackupWaitsForCredentialsThatArriveAfterItsConfiguration`. `TestReproduction/upgrades/backup-ignores-new-addresses` repeats the case on real processes.
