# Staying within a memory limit

## Problem

A node sized its caches from its cgroup, but its queues had fixed bounds of 128 MiB each, some of them for each shard. Three nodes with the budget of a
512 MiB limit reached 665 to 735 MiB:

```sh
GOMEMLIMIT=384MiB jubilee bench --workload boards --storage-nodes 3 --coordinators 0 --keys 40000 --value-bytes 10000 \
  --rate 1500 --duration 20s --faults pause,kill,wipe --fault-interval 4s
```

Heap profiles at the peak showed admitted commits and their encoded records, which waited for the store. All figures are single runs on a busy machine.

## Options

| Variant | Peak resident MiB | Transactions/s |
|---|---|---|
| Fixed bounds | 735 | 659 |
| **Inboxes, requests and unfinished writes each get a 32nd of the budget** | 503 | 1,371 |
| Also: the tables shrink while the live heap exceeds 80% of the budget | 501 | 1,421 |

The third gained nothing, and was removed. Refusing all work while the live heap is high was not built: that figure changes only with a collection,
so a node could refuse for minutes, or forever if its caches are too large. A backlog drains by itself.

The peaks include the executable's pages, which the kernel can evict. Anonymous memory reached 455 MiB, and 404 with `MALLOC_ARENA_MAX=1`: Pebble's
block cache fragments the C heap. So the budget leaves at least 128 MiB.

The first version had one sum for each bound. One commit of 6 MB per second then made 2.3% of the small transactions fail, because it exceeded the bound alone.
With separate sums below and above 64 KiB, none failed.

## Result

`STORAGE_NODES=3 benchmarks/memory-limit.sh JUBILEE_BINARY 512`, far above the rate that the nodes serve, for 12 to 16 s. In the first four runs one node
was stopped for 6 s. The kernel killed no node.

| Flags | Anonymous MiB of one node at the end |
|---|---|
| `--workload boards --keys 40000 --value-bytes 10000 --rate 5000` | 445 |
| `--workload commits --keys 1000 --value-bytes 500000 --rate 200` | 446 |
| `--workload boards --keys 400000 --rate 60000 --max-outstanding 60000` | 402 |
| `--workload hot-list --keys 100000 --members 100000 --rate 10000` | 378 |
| `--workload reads --keys 1000 --value-bytes 500000 --rate 2000` | 456 |

This is evidence, not a bound. The send queues, the unsynced log and the unapplied entries keep their fixed limits, whose sum exceeds 512 MiB.
With values of 500 KB, the overloaded cluster also completed only 5 commits per second.
