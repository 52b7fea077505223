# No command purged a bundled store with separate agents

State: fixed.

Found by a model testing [an earlier fix](bug-purge-after-backup.md). `node purge` timed out on the store's cluster, and was refused on that of the agents.

**Cause.** The command asked the agents of the cluster whose files it purged, and nodes with `--external-agents` have none.

**Fix.** On the agents' cluster it purges their records, and then the files of the store. On the store's cluster it fails at once and says so, since it cannot tell there whether the records still hold deleted data.

**Cost.** A script for that layout must name the other `cluster.yaml`.

**Test.** `TestPurgeThroughAgentsReachesTheFilesOfTheBundledStore`.
