# Agents served a store that had gone back, or two copies of it

State: open after an attempt.

A model found it among the manual's limits. After a restore, a failover to a lagging standby, or with two primaries, agents kept
serving from their caches and from the older state. Acknowledged removals came back, and later commits could lose keys.
On real processes, 101 reads in 12 s showed a removed member after a PostgreSQL failover, and 92 after a restore of etcd. Now none does.

Versions are not ordered, so nothing told an older state from a newer one.

Every case but those under "What cannot be detected" and "Attempts that were not kept" is fixed.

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
  [Reports carry the halt](bug-rolling-restart-accepts-loss.md) while the store is unreachable.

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
- Such a short loss, if [nine processes of its writer](bug-reused-counter-hides-loss.md) write before an agent that knows of it reaches the store. This follows from the bound on a counter's size.

In the first three cases, the serving agent gets the same inputs in two executions:

| Case | It must serve | It must halt |
|---|---|---|
| No file | All agents stop at time T, lose their files, and start. | They write after T, stop, and lose their files. The store returns to T, and they start. |
| Two primaries | Agents 2 and 3 crash at T. Agent 1 keeps its primary. | They are cut off from agent 1 at T, and write to a promoted copy. Agent 1 keeps its primary. |
| Only the writer knew | Agent 1 is cut off from the others, and crashes before it sends a batch. | It crashes after the batch is acknowledged, and the store loses only that batch. |

## A further attempt

An agent used to reply without the sync of its file if that failed or took 1 s. It now fails the batch and stops renewing its leases until the file works again, so other agents take over.
The cost is a stop of the shards whose candidates all have failed disks. An agent that has never written its file still serves, since earlier releases needed no writable directory.

## Counts at the other candidates

While it syncs a batch's count, an agent sends it to the other two candidates, and waits for their replies. After its next write of the lease,
and before it starts the agent, a candidate reads those counters, and halts if one is lower. The read begins after the increment was acknowledged, so a correct store raises no alarm.
A later loss of those batches includes that write of the lease, so the counts are then discarded.

A reply is awaited for 0.2 s, and not at all after a late one, since one agent must suffice. A flag in the reports keeps these messages from earlier builds.

On real processes, the holder was killed after a removal, and all PostgreSQL rows of the shard but its lease were set back. The successor served the old value before, and now halts.
Without the loss it serves the new one.

**Cost:** four small messages per batch of writes, concurrent with the sync; 0.2 s once when a candidate stops; one more read in a takeover.
In three alternating runs of `boards` at 500 transactions/s on PostgreSQL, the median commit took 22, 15 and 17 ms before, and 13, 16 and 36 ms after. The host was too busy to show a difference.

## Saved counts at the other candidates

A candidate also syncs a received count to its own file before it replies. After a restart, it compares those counts with the store before it uses the lease.
They follow the rule of its own counts: a mark that is later than its last use of the store discards them, so an accepted loss raises no second alarm.
This also covers a writer that cannot write its own file. [Overdue leases](bug-restarted-candidate-serves-lost-write.md) spread the counts to a candidate that missed them.

On real processes, all three agents were killed after a write, the rows were set back, and the two receivers restarted. They served the old value in 3 of 3 runs before, and halt in 3 of 3 now.
Without the loss they serve the new one.

**Cost:** a shared sync on both receivers for each batch of writes. On a busy host, the median commit of four clients took 19 and 22 ms before, and 24 and 26 ms after.
With syncs of 120 ms on all agents, it took 590 to 722 ms before, and 643 and 652 ms after.

## Attempts that were not kept

| Remaining case | Attempt | Result |
|---|---|---|
| A receiver whose last sync took over 25 ms replies before its sync. Both receivers and the writer can then fail within that sync. | Always reply after the sync. | With syncs of 120 ms on one agent without a lease, 578 commits in 15 s instead of 1,237 and 1,647. Above 0.2 s, no reply is awaited anyway. |
| No candidate has ever written its file, and all restart. | Refuse to serve without a file. | 0 of 10 commits instead of 10. The systemd unit of 1217076 has no writable directory, so its upgrade would stop a healthy cluster. |
| A mark from a clock that is ahead accepts the loss of later writes, if all agents were down when the store returned to the marked copy. | Accept only the node's own mark. | An agent that was down during an accepted loss stops the healthy cluster on its return, and three tests of that fail. The node that marks and the one that is down exchange no message, so only clocks order their actions. |
| PostgreSQL's standbys are checked on an agent's first connection. A loss through an asynchronous standby of a new primary is detected like any other, but not prevented. | Check whenever the server has changed. | If that standby was connected at the promotion, the failover became an outage: 0 of 10 commits instead of 10. If it connected 5 s later, the check missed it. |

A candidate whose reply was late can miss the last counts, since one agent must suffice. No test uses `etcdutl snapshot restore`.

## Tests

`guard_test.go`, `counter_test.go`, `peercounts_test.go`, `missedcounts_test.go` and `statefile_test.go` in `internal/cluster/lease`, `TestFailoverThatLosesOneWriteIsDetected` in `kv/postgres`, and `TestOtherCopyIsRefusedAndItsLowerRevisionIsALoss` in `kv/etcd`.
The mutations `lease.*` break each step of the exchange of counts.
`TestOnlyOneOfTwoPrimariesServesDuringAPartition`, `TestLossThatOnlyItsStoppedWriterKnewOfIsNotServed`, `TestLossBeforeTheOldestRecordedGapIsNotServed` and `TestMarkFromAClockThatIsAheadAcceptsNoLossOfLaterWrites` are expected to fail.

Since 0.5.0, [an explicit command](bug-restart-accepts-loss.md) replaces the acceptance by a restart. That entry lists the rules, tests and mutations that changed.
