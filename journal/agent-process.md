# The agent inside the storage process, or in its own

## Problem

An agent needs only Get, CAS and Scan, so it can run anywhere. The first release put it in the storage process, on the shard's Raft
leader, without measuring the alternative. A separate process would restart and scale apart from the data, keep its caches when
leadership moves, and not share a garbage collector with the store. It costs a network round trip per store batch.

## What was built

The bundled store became one more outside store. `jubilee storage --external-agents` runs no agents and serves raw operations on
`ChannelStore`. `jubilee agent` reaches them through `internal/server/remotestore`, with the batching of `kv/adapter`.

- **A role of its own.** Raw operations bypass the protocol, so the transport accepts that channel only with `agent.crt`. A test sends the
  same CAS with the client, admin and agent certificates, and finds only the last in the store.
- **Relaxed reads needed care.** Inside the process they come from the node that delivered every earlier result. Over the network, a
  client that returns to a deposed leader could read a state older than a result from its successor. So the first read after each change
  of route is linearizable, and a reply from an earlier route is discarded.
- **Two `cluster.yaml` files**, not one with a second list of nodes. Routing, gossip and `status` then needed no change.

## Measurements

Commit `26dcb35`, an otherwise idle 32-core VM, 12 server cores, 6 storage nodes, and 6 agent nodes on the same cores. The two designs
alternated three times. Every run was checked, with no violation and no failure.

```sh
go -C benchmarks run ./compare --workloads boards --systems jubilee,jubilee-agents --repeats 3 \
  --keys 300000 --rate 5000 --duration 6s --concurrencies 1,256,2048
```

| `boards` | Inside | Own process | Ratio of medians |
|---|---|---|---|
| Transactions/s, 2,048 in progress | 34,894; 47,140; 43,430 | 25,357; 29,747; 28,259 | 0.65 |
| Transactions/s, 256 in progress | 22,576; 27,563; 30,177 | 13,702; 14,475; 14,095 | 0.51 |
| Transactions per CPU second | 2,537; 3,427; 3,033 | 1,951; 2,319; 2,162 | 0.71 |
| Commit p50 with 1 in progress, ms | 2.8; 2.7; 2.4 | 3.4; 3.1; 3.4 | 1.26 |
| Read p50 with 1 in progress, ms | 0.8; 0.8; 0.7 | 1.3; 1.2; 1.4 | 1.63 |

Every record crosses one more TLS connection whole, and every read's ownership check becomes a round trip. The remote client is not
tuned: it hands each call to a goroutine and does not combine the socket writes of different shards. I did not separate these costs, so
part of the gap could be closed. The round trip cannot, and on separate machines it is longer than on loopback.

## Decision

The agent stays inside the storage process. The separate process loses on every figure, needs twice the processes, and adds a lease timeout
to failover. `--external-agents` remains, off by default, for operators who must restart or scale agents apart from the data.
