# Rolling upgrades: fence every node, then permit new formats

## Problem

All three earlier upgrades changed the wire version. In a review by a model, stopping, copying 417 MB and starting caused an outage of
2.9 s, but the old Go client then failed every call, and the new one could not use the old cluster. A node also converted its directory
before it knew that it could join: after two of three nodes, 0 of 15 shards served, and the old executable refused both directories.

Release 0.4.0 cannot be changed. It requires an equal wire version, has a fixed-width handshake, refuses unknown fields in
`cluster.yaml`, and drops unknown record fields.

## Options

Only the last was built. The others were rejected by reading the code of 0.4.0.

| Option | Defect |
|---|---|
| One field in the placement table, as the review proposed | A node can be reverted between the check of its release and the CAS. It then ignores the field, and may vote for entries that it cannot apply. The table is saved after it is installed, and outside stores have none. |
| A field in `cluster.yaml` for new clusters | Old clients refuse the file. `init --cluster-id` would have to guess the value. |
| Rename the identity file to version 6 | The number also seeds the sync records' checksums and begins each Raft frame, and the file's change time helps to detect copies. A second empty file with the same prefix has the same effect on 0.4.0. |
| A version key beside the lease of shard 0 | An old agent never reads it, and needs no peer to serve. It does check the format byte of each lease. |
| **Two phases on every node, spread by the transport** | The finalization needs every node that has a replica, and an interrupted one can already prevent a revert. |

## Safety argument

The rules are in [versions.md](../docs/internals/versions.md). Claim: no node of 0.4.0 receives or opens a format of version 5.

1. By U1, such a format originates in a finalized process. That state is only copied from nodes (U5), so it goes back to the second
   phase of U2. Every node with a replica was then durably fenced.
2. A revert before a node's fence makes the first phase fail: 0.4.0 does not know the request. A revert after it fails at the directory or
   the leases (U3). So there is no interval in which it can race.
3. An old process can still start on an empty disk, on an earlier copy, as an added node or as a skipped dead one. Every process
   that can hold a new format is fenced, and refuses it (U4). A connection that is being opened is checked again after it becomes
   visible, so either that check or the fence's own closes it.
4. A new process on such a disk receives frames from a fenced node only after it has saved the fence (U5), and none from a finalized
   client before (U6). So "whoever holds a new format is fenced" is inductive over connections, which covers relays. Administrators are exempt from U4 and
   U6, so a node must check its own gate for their requests.
5. On an outside store, formats also travel through the store. Every lease was fenced before the second phase, and an old agent
   acquires no lease that it cannot decode. A store that loses the fence has lost a lease write, which halts the agents.

No step uses a clock. The 250 ms of U5 only delay the use of new formats.

Limits: copies of all replicas of a shard from before the fence can run 0.4.0 among themselves. That is the rollback of all disks,
which the [fault model](../docs/guarantees.md) treats separately. An old agent that was paused between its lease and its takeover can resume
after the finalization. Its batches read the lease, so it uses no result.

Each of U2 to U6 has a mutation with the prefix `upgrade.`.

## Test

`.ci/upgrade` creates six nodes in three zones with 0.4.0, on the bundled store, PostgreSQL and etcd. An old and a new Go client each run
`boards` at 100 transactions/s with the history checker, and the old TypeScript client checks four counters through one old and one new coordinator.
Calls have a timeout of 30 s, so the test does not judge latency. It upgrades three nodes, reverts them, upgrades each zone, finalizes and restarts a zone.
The variant with faults uses SIGKILL, and at each step isolates one node and kills another.

The first run, on a host with a load average of about 110, passed five of the six variants. On etcd without faults, 3,754 of 8,995 calls failed, mostly as
overloaded. Already in the first seconds each client completed only 42 to 64 of its 100 transactions/s, with a commit p50 of 0.6 s and rising. The
first guess was the sync time of the shared disk, but with etcd's data in memory 3,731 of 8,902 calls still failed. Three variants shared four
cores. Alone, this one took 2.4 cores, and none of its 9,129 Go calls failed. Running it apart from the other variants was not enough: beside the other steps
of CI, at a load average of 130, the client of 0.4.0 refused 46 of 4,473 calls as overloaded. The step now runs alone, with four cores per variant.
Rate, timeouts and assertions are unchanged.
