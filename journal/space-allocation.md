# One allocator for disk space, and a planner that knows sizes

## Problem

A model's design review counted 44 bugs in rebuilds, moves and disk space. The engine and the node each measured the free space, with separate margins.
The planner counted replicas, so it [learned of a full target by its refusal](bug-move-waits-for-full-target.md), and nodes remembered each refusal for an hour.
That memory [caused the next bug](bug-stale-space-shortage-blocks-rebuild.md). One refused shard also kept all smaller ones off that node.

## Decision

Package `storage/space` holds the measurement, the margins and the reservations. A node reports what it can still reserve, and the size of each replica that has
data or a reservation. The planner subtracts every desired replica that the node does not list yet. So a move counts against its target from the plan that
chooses it until the target's own reservation replaces it. That is derived from the table, so a new controller needs no state.

The planner uses the largest size that any replica reports, and the receiver accepts anything up to that. A lasting refusal therefore also shows as a lack of space
in the next plan. The list of oversized shards, its timeout, the engine's own measurement and its margin option are deleted.

| Not chosen | Why |
|---|---|
| Start no move if no node has the space | A snapshot omits replaced values, so it can be half the reported size. The move starts as a last resort, and `status` names the shortage. |
| Compare a running move with the latest size | A merge halves that size, so a move near the limit could start and be undone repeatedly. A target that has reserved keeps its move. |
| Merges reserve their step | Only a merge frees space, so it must be able to take a snapshot's. It still checks each write against the margin. |
| The review's single progress timeout in place of `isRebuildCutOff` | Not built. A move also makes no progress while it waits for one of the sender's two transfers, and the planner would have to remember failed targets. |

**A wrong first version** counted only the moves in progress. The property test found that a move can end in the plan that starts the next, before the target has reported it.

## Results

Six shards of 50 MiB on three processes. Nodes with 130, 330 and 2,000 MiB of tmpfs join, and one old node is drained. One run each, side by side on a busy machine.

| | Moves started or redirected | Refusals logged | Balanced after |
|---|---|---|---|
| Before | 11 | 2, at most one per node | 7.8 s |
| After | 8 | 1 | 5.2 s |

The likely cause of the remaining refusal: an empty node's margin grows by a merge step with its first shard, which the planner does not predict. It then redirects the move.

**Limits.** The planner still balances counts, and can fill a node up to its margin. During a rolling upgrade, a controller and a node of different releases
exchange no sizes or refusals. A move to a full node then waits until both are upgraded; the receiver still protects its disk.

**Changed tests.** `TestChangeFinishesBesideANodeWithoutDiskSpace`, `TestOnlyTargetGetsAnotherSnapshotAfterARefusal`, `TestMoveDoesNotAlternateBetweenTargetsWithoutDiskSpace`
and `TestRefusedMoveDoesNotBlockOtherRebuilds` give the planner sizes instead of refusals, with the same assertions. `TestSnapshotThatDoesNotFitWaitsWithoutTraffic` checks the reported sizes.
