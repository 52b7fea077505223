# Agents served a store that had gone back, or two copies of it

State: open after an attempt.

A model found it among the manual's limits. After a restore, a failover to a lagging standby, or with two primaries, agents kept
serving from their caches and from the older state. Acknowledged removals came back, and later commits could lose keys.
On real processes, 101 reads in 12 s showed a removed member after a PostgreSQL failover, and 92 after a restore of etcd. Now none does.

Versions are not ordered, so nothing told an older state from a newer one.

Every case but those under "What cannot be detected" is fixed.

## Fix

The lease record, now of format 2, counts its writes. In one history its term and count never decrease, and a term has one process.

- An agent node remembers the highest values that it has seen or heard. A linearizable result that began later and has lower values proves
  a loss or another copy, so no ordinary fault raises this alarm. Every ownership check reads the lease too, so no reply precedes the detection.
- The candidates of a shard tell each other their values five times a second. A node that starts on another copy stops before its lease
  would expire there.
- A loss can be shorter than one renewal. `kv.LossDetector` lets an adapter report it. On PostgreSQL each write increments a row that each new
  connection checks, etcd's revision must not decrease, and the bundled store's history ID must not change.
- A node saves its highest values in a local file once a second and at its shutdown, and starts from them. Any earlier content is a valid lower bound, so
  a stale or lost file raises no false alarm. A node that has marked a loss in the store saves no values, so that the next restart of all agents accepts it.
- Each batch of writes increments a counter that only its node writes, and the node syncs that count to the file before it uses the results. The increment is in the
  batch if the store makes that atomic, and follows it otherwise. So every copy without the batch has a lower count, whatever other nodes write to it.
- The record lists 16 ended terms. Before one leaves the list, a candidate copies the list to a key of its own, which a node reads only if it is that far behind.
- A node that knows of a loss stops all its shards, since transactions span them, and keeps marking its leases. Every process that sees a
  new mark stops too. So service resumes only after all agents were stopped together, which also clears their gossip.

Restarting only the shard's agent was rejected: it would serve the older state as current.

**Cost:** one more small read in each ownership check, one more row in each PostgreSQL write, one more small write and a shared local sync in each batch of writes, 192 bytes per shard and 16 terms, and a restart of all agents after `accept-loss` or a restore of the store.
In three alternating runs of `boards` at 500 transactions/s on a busy host, the counters changed the median commit latency from 12, 14 and 24 ms to 20, 19 and 14 ms on PostgreSQL.
On etcd, they changed it from 23, 31 and 16 ms to 32, 34 and 33 ms.

## What cannot be detected

Other models found that three cases once listed here could be detected: a store that went back while no agent ran, the last second before all agents crashed, and a former holder
without its file that acquires more than 16 terms. On real processes the last two showed a removed member, and now halt all agents. These remain:

- A loss that no running agent and no file knows of, since the files are gone or their disks had failed. That equals an execution in which the agents had stopped earlier, where they must serve.
- Two primaries whose agents cannot reach each other. Each side equals an execution in which the other has crashed, where it must serve. Both stop when the partition ends.
  Replies state the lease's term and count, so a client or session token that has seen one side [refuses the other](bug-cluster-copy-accepted.md).
  This rests on the promise that one agent suffices. Requiring a majority of the candidates would stop the smaller side, but also the survivor of two crashes on a correct store.
- A loss shorter than one renewal, if the only agent whose writes it includes has ended too, and had reached no other candidate. The others see an execution in which those writes were never sent,
  and must take over. No file on the lost host can tell them.

## A further attempt

An agent used to reply without the sync of its file if that failed or took 1 s. It now fails the batch and stops renewing its leases until the file works again, so other agents take over.
The cost is a stop of the shards whose candidates all have failed disks. An agent that has never written its file still serves, since earlier releases needed no writable directory.

## Counts at the other candidates

While it syncs a batch's count, an agent sends it to the other two candidates, and waits for their replies. A candidate keeps such counts in memory. After its next write of the lease,
and before it starts the agent, it reads those counters, and halts if one is lower. The read begins after the increment was acknowledged, so a correct store raises no alarm.
A later loss of those batches includes that write of the lease, so the counts are then discarded.

A reply is awaited for 0.2 s, and not at all after a late one, since one agent must suffice. A flag in the reports keeps these messages from earlier builds.

On real processes, the holder was killed after a removal, and all PostgreSQL rows of the shard but its lease were set back. The successor served the old value before, and now halts.
Without the loss it serves the new one.

**Cost:** four small messages per batch of writes, concurrent with the sync; 0.2 s once when a candidate stops; one more read in a takeover.
In three alternating runs of `boards` at 500 transactions/s on PostgreSQL, the median commit took 22, 15 and 17 ms before, and 13, 16 and 36 ms after. The host was too busy to show a difference.

## Not built

- The receivers do not save the counts. A loss shorter than one renewal goes unnoticed if both restart before a takeover, and the writer stays down. Closing that needs a sync on each of them before every reply.
- A candidate whose reply was late can miss the last counts.
- An agent that has never written its file still serves. It does send its counts.
- Marks are ordered by the clocks of two agents, as docs/own-store.md says.
- PostgreSQL's standbys are checked on an agent's first connection, and not after a failover. A loss through an asynchronous standby of the new primary is detected like any other, but not prevented.
- No test uses `etcdutl snapshot restore`.

## Tests

`guard_test.go`, `counter_test.go`, `peercounts_test.go` and `statefile_test.go` in `internal/cluster/lease`, `TestFailoverThatLosesOneWriteIsDetected` in `kv/postgres`, and `TestOtherCopyIsRefusedAndItsLowerRevisionIsALoss` in `kv/etcd`.
`TestOnlyOneOfTwoPrimariesServesDuringAPartition` is expected to fail.
