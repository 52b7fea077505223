# A purge waited for a refused snapshot

State: fixed.

Found by a model testing rebuilds. While an empty replica refused its snapshot, for lack of space or because its move was paused, `jubilee node purge`
purged no node and timed out. The snapshot could in turn be waiting for the purge to reduce its size.

**Cause.** No node was purged until every replica had applied the deletions. Also, a node's purge ignored the staged files of an abandoned transfer.

**Fix.** The command works in rounds. The first purges every node, also beside stale replicas. A node whose replicas have changed since is purged again, once each is
current or empty. A node with an empty replica is purged after all others. A node's purge waits until its staged snapshots are installed or discarded, and discards an idle one.

**Cost.** During a rebuild, the receiving node rewrites its files more than once. Each round waits 2 s for an empty replica.

**Test.** `TestPurgeRounds`, `TestPurgeRemovesTheFilesOfAnAbandonedSnapshot`.
