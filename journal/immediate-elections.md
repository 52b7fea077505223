# The failover after a killed process

## Problem

With `--scenario kill` at 6,000/s, the affected commits had a p99 of 162 ms, against 96 in 8b23ec4e. A log of one failover showed two waits:

| Part | 8b23ec4e | Before this change | Now |
|---|---|---|---|
| SIGKILL to the reset of a connection, three idle nodes | 4, 5, 3 ms | 57, 69, 75 ms | 3, 1, 6 ms |
| The reset to a ready leader | One or two ticks of 50 ms | The same | 4 to 5 ms in two logs |

## Elections without a tick

The first follower campaigned at its next tick. If it was the [lazy one](lazy-follower-batches.md), its log was shorter, and the other won a tick later. A call waits for the slowest of a node's shards.

Now both followers of a group of three request pre-votes as soon as they lose the leader. A follower that has not noticed the loss ignores the request, so the later one's request is the one that counts.
The follower with the longer log, or with the lower rank if they are equal, drops the other's request and repeats its own. So exactly one gets a pre-vote, and the vote is not split.

**Safety.** The rule only starts pre-votes, under the same conditions as a tick, and drops one. Raft permits both at any time. The campaigns on ticks remain, and cover lost messages and peers of 0.4.0.
Groups of five keep only those, because the two best followers could each collect a majority of pre-votes.

`TestLostLeaderIsReplacedWithoutATickOrASplitVote` has each order of the reports and of the logs. Its mutations are `failover.*`.

## io_uring for the log

The 60 ms are two RCU grace periods in `exit_aio`, which precedes the closing of a process's files. Six processes wrote 8 KiB with `O_DIRECT` and `O_DSYNC`, with pauses of 500 µs, on an idle 32-core VM:

| Interface | Latency, µs | In the submitting call, µs | CPU per write, µs | Remark |
|---|---|---|---|---|
| `io_submit` | 416 | 46 | 87 | Delays the exit |
| **io_uring** | 440 | 43 | 91 | The kernel destroys a ring after the exit. |
| A blocking `pwrite` | 429 | | 110 | It needs a thread with its own scheduler permit, and one more wake-up in each direction. |

Docker's default profile and some distributions forbid io_uring. Such a node uses `io_submit`, and keeps the 60 ms. So does a node whose tables exceed its page cache, as in 8b23ec4e, because its reads use `io_submit`.

**A write can now outlive its process.** If the next process reused that segment first, the old write would overwrite acknowledged entries. So the log's directory has an `flock`, whose descriptor is registered with the ring.
The kernel releases it only after the ring's last request, and `raftlog.Open` waits for it before the replay (mutations `ring.lock` and `appender.lock`). 0.4.0 does not know that lock. It matters only
if a node is killed and downgraded while one write hangs in the device.

The kernel delivers a completion through the thread that submitted the write. If the Go scheduler has meanwhile given that thread a goroutine that waits for the disk, the completion waits too. I did not observe that.

## Each change by itself

Three nodes on four cores of a busy host, at 1,500/s. Cells are the p99 of the affected commits in single runs, in ms.

| 8b23ec4e | Before | Immediate elections | Also io_uring |
|---|---|---|---|
| 61 | 160 | 114, 112, 177, 114, 122 | 33, 65, 31; and 133, 158, 77 while a test suite shared those cores |
