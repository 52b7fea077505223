# Which agent node serves a shard of an outside store

## Problem

With the bundled store, the Raft leader runs the agent. An outside store has no leader that Jubilee can see. Two agents on one shard are
safe, but they depose each other: with two of three nodes ignoring leases, 6 shards had 72 depositions in about 2 s, and each discards the
agent's caches. Something must choose one agent, replace it when it fails, and not move it otherwise.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Take over when a client's request arrives | One slow reply makes clients try another node, which deposes a healthy agent. |
| Heartbeats between agents | A partition between two agents that both reach the store is a permanent duel. An agent that has lost the store looks healthy. |
| Raft among the agents | They would need disks, and a majority to serve. |
| etcd leases, PostgreSQL advisory locks | Not part of the `kv` contract, so every adapter would need its own. |
| **A lease record in each shard, renewed by CAS** | Chosen. It tests the very path that the agent needs. |

Its cost is five small writes and ten reads per shard per second, also when idle. All candidates of a process poll at the same instant, so
`kv/adapter` combines them. On etcd the writes accumulate until compaction, which the manual therefore requires.

## Rules against flapping

- **Expiry counts successful reads that show no renewal, not elapsed time.** An outage of the store, or a pause of the observer, then
  counts for nothing. If the store's writes stall, the holder's renewal is ahead of the takeover, which then mismatches.
- **Renewals have their own queue** in the adapter, so a backlog of data writes does not delay them.
- **A holder stops its agents after 3 s without a renewal.** Otherwise it would keep answering, and clients would stay with it.
- **The preferred node takes a lease back after 10 s of health**, doubling each time that it loses it. It starts its agent one poll after the
  CAS, when the live holder has noticed. In simulated time, a node that loses the store for 5 s in every 35 s causes 4 terms in 100 cycles.

## Measurements

On a heavily loaded machine, with `go test -v ./internal/server/externalstore`, every shard served again 1.2, 1.3 and 1.4 s after a SIGKILL. After
a SIGSTOP the test saw 2.1, 3.1 and 5.2 s, but each of its status calls waits 1 s for the paused node. With three etcd members under load,
pausing one leader for 9 s and killing the next moved no lease: all 15 stayed in term 1.

## The lease record also identifies the store

A reordered list of servers sends each shard to a server that does not have it, where every key reads as absent. Initializing on first use
cannot tell that from a new cluster, and with one server neither can a marker that counts the servers. So only `init` creates the lease
record, with the cluster ID and the shard number, and it also creates the shard record. An agent node refuses to start without the first.

That is not enough for a table that is emptied under a running node. A stopped agent is replaced after 20 ms, before the next poll, and
would take over the empty shard. `lease.GuardedStore` therefore fails any batch whose ownership check finds no shard record. Both checks
are above `kv.Store`, so they cover users' adapters too.
