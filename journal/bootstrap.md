# Starting a shard empty only once

The procedure below has been [replaced by a single-use permit and a command](bug-second-bootstrap-without-records.md).

## Problem

Three replicas with empty disks started their shard, whether the cluster was new or had lost those disks. Reads then reported stored keys as absent, and
conditions on absence passed. If the three were the cluster's initial nodes, they became a second cluster with the same ID, also after they had been removed
from the first. The manual listed both as limits. With the fix disabled, `TestErasedInitialNodesDoNotFormANewCluster` and both cases of
`TestReinstalledHostsDoNotStartTheirShardsEmpty` read an absent key from real processes.

A node sees the same disk, files and peers at its first start as after a total loss. So something outside the data directories must change in between.

## Options

All but the chosen one were compared by reasoning.

| Option | Verdict |
|---|---|
| Always require a command after the first start | Closes every case, but breaks `init` followed by `storage`. Kept as the remedy, and as the mode of a read-only credentials directory. |
| A flag `--new-cluster` | It stays in the unit file, and then protects nothing. |
| `init` writes a permit that the first start deletes | The first release's manual names the files to copy, so existing scripts would omit it. Deployment tools also put a deleted file back. |
| A permit that expires | A guarantee would depend on a clock. |
| A marker beside the credentials, alone | Misses three reinstalled hosts in a larger cluster, whose credentials are fresh copies. |
| Agreement of all initial nodes, alone | Misses the most common cluster: three nodes, whose volumes are all lost or not mounted. |
| A random ID in handshakes and tokens | Protects only processes and sessions that saw the first cluster. A new client would still read absent keys. Not built. |
| Marker and agreement | Chosen. Any one surviving marker or data directory prevents a second bootstrap. |

## Procedure

1. A node without `bootstrap.json` draws a directory ID. It is *eligible* if no replica has seen an election, its table has version 1, and its credentials
   directory has no marker but could receive one. Without the last condition, read-only credentials with ephemeral disks would bootstrap at every start.
2. It repeats a request to the initial node with the lowest ID. Asking every node would take 160,000 connections at 400 nodes.
3. When all initial nodes are eligible, that node stores their directory IDs and grants each a permit. It denies every other ID from then on.
4. A node writes the marker, stores the permit, and only then lets the store start shards without data. Once all its replicas have a committed entry, it deletes the permit.

The IDs make every step repeatable after a crash: a permit belongs to a directory, not to a process or a node. An election needs two replicas with a permit. A replica without
one joins as soon as another has a log. A directory of the first release has a term above 0, so it is never eligible, and it writes the marker after its first start.

## Cost

A new cluster now needs all of its initial nodes before any shard serves, where it needed the three of each shard. Emptying a cluster by deleting only its data directories takes one more command.

## What remains

If every initial node returns to its state from before the bootstrap, credentials directory included, and no later member reaches one of them first, nothing differs from
the first start. A container image with writable credentials and no volume does that. Read-only credentials, or the marker in the image, exclude it.
