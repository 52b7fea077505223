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
- A node that knows of a loss stops all its shards, since transactions span them, and keeps marking its leases. Every process that sees a
  new mark stops too. So service resumes only after all agents were stopped together, which also clears their gossip.

Restarting only the shard's agent was rejected: it would serve the older state as current.

**Cost:** one more small read in each ownership check, one more row in each PostgreSQL write, and a restart of all agents after `accept-loss`.

## What cannot be detected

- A store that went back while no agent ran. The agents hold no data, so that equals an execution in which they had stopped at the earlier time.
- Two primaries whose agents cannot reach each other. Each side equals an execution in which the other has crashed, where it must serve. Both stop when the partition ends.
- A loss shorter than one renewal, if the only agent whose writes it includes has ended too. The others see an execution in which those writes were never sent.

## Tests

`guard_test.go` in `internal/cluster/lease`, `TestFailoverThatLosesOneWriteIsDetected` in `kv/postgres`, and `TestOtherCopyIsRefusedAndItsLowerRevisionIsALoss` in `kv/etcd`.
`TestOnlyOneOfTwoPrimariesServesDuringAPartition` is expected to fail.
