# Batches for the lazy follower

## Problem

A busy leader's messages to its second follower waited for a frame that had to be sent anyway. That saved packets only. The follower still stepped, wrote, acknowledged and applied each entry by itself,
and answered each read round. At 750 transactions/s per node an entry has about two writes, so its fixed cost dominates.

## Design

The leader joins the consecutive appends to that follower (`replication.Batch`). All leaders of a partition send theirs together after `lazy_follower_delay`. One also leaves at 64 KiB, with a hedged request, at a tick,
and with the next append once the follower is needed. Read rounds go to that follower only with a batch or a hedged request. Followers answer at once, so no frame waits any more, and only the leader decides who is lazy.

| Rule | Why it is safe | Mutation |
|---|---|---|
| Only appends of one term are joined. | They are ranges of one leader's log, which only grows. | `batch.term` |
| The next append starts at the end of the batch. Otherwise the batch is sent first, or is dropped if the append repeats it. | The result is a range that Raft could have sent. A lost or late append is permitted. | `batch.gap` |
| The batch is sent before the replica adopts a configuration. | It keeps the generation in which it was routed, so no later history or learner takes it for current. | `batch.generation` |
| A restart of the peer discards the batch. | As for all state of a peer | |

## Measurements

Six pinned two-core nodes at 4,500/s with an [admission interval](paced-admission.md) of 2 ms, three runs. The nodes took 695, 623 and 690 µs per transaction with batches, and 716, 673 and 710 with no lazy follower at all.
That is 4%. The commit p50 rose by 0.3 ms, because the quorum no longer takes the faster of two followers.

A failover can find the lazy follower up to 10 ms behind. If it campaigns first, the other one wins a tick later. That was possible before, and is now more likely.

## Applying in bulk: not kept

The other follower ignored a new commit index until it was 8 entries ahead. In two pairs of profiles, applying fell from 8.5 and 9.3% of a node to 8.1 and 7.8%, and allocations by a tenth.
That is about 1% of the CPU, and followers would record their commits later, which weakens [the detection of old disks](../docs/internals/rollback-detection.md).
Applying only at the flush is bounded by the followers' share of those 9%, most of which is cache misses on keys that a flush would need as well. I did not build it.

## Allocations

The nodes make about 450 allocations per transaction at 750/s, against 670 before this change, the admission interval and other changes of that hour, on a loaded host. Half of the transactions are commits, so **the target of 200 per commit is missed by far**.
etcd's library alone makes dozens per entry and replica, since each field of a message is a pointer. All of its code is about 9% of a node, so [a core of our own](raft-partitions.md) is still not worth its risk.
