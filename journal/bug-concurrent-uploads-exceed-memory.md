# Concurrent uploads exceed a node's memory

State: fixed.

Found by a model testing overload, memory and scale. Each of 64 clients made one commit of 15 MiB to one shard. Nodes with the budget of 512 MiB (`GOMEMLIMIT=384MiB`) reached 1,098, 800 and 881 MiB. The same commits from one client took 383 MiB.
No cgroup was used, here or below, so no process was killed.

**Cause.** Each connection doubled its read buffer until the frame fit. The memory pool did not count these buffers, and a node refused a Prepare only after receiving all of it.

**Fix.** A frame above 32 KiB reserves its size before it gets a buffer (`transport/upload.go`). Without room, the node stops reading that connection and sends it keepalives.

- Frames up to 2 MiB and larger ones have separate queues, so one value never waits for 15. Smaller frames need no reservation.
- Frames of storage and agent nodes are counted, but never wait: heartbeats and relayed calls follow them. Clients always get half of each limit.
- A holder needs nothing but its sender's bytes, so there is no deadlock. While others wait, one that falls 1 s behind the rate that would finish it in 4 s loses its frame, which its sender repeats. The oldest one that advances at all is spared.
- The connection of a client counts 64 KiB. Beyond half of the budget, the node closes new ones and logs why. The client sees only an unreachable node.

| Option | Verdict |
|---|---|
| Count bytes as they arrive | Partial frames can fill the limit, and then all wait for one that is chosen to finish. Not built. |
| Discard a frame that has no room | A short burst would cost whole uploads. Not built. |
| **Reserve the whole size, and revoke it from slow senders** | Chosen. |

**The next buffer.** The budgets counted requests by their encoded size, but a put of small fields takes ten times that once it is decoded. Each operation, condition and selected name beyond 32 now counts 128 bytes.
The largest such commit takes 85 MB, and was decoded before it was refused. A node now counts its elements in the encoded form, and decodes it only while no other one waits or runs (`agenthost/wideprepare.go`). A copy of the one in progress gets `IN_PROGRESS`, since a refusal would make its writer retract it.

**Measurements.** Peak MiB of the largest node. The rows with one figure are single runs on four cores that the clients shared.

| Load | Before | After |
|---|---|---|
| The 64 commits; anonymous memory | 850 | 383 to 392 in five runs |
| 1,000 callers put 4,000 fields; resident | 509 | 445 |
| 6 callers put 6 times 90,000 fields on one shard; resident | 608 | 526, of which 471 were anonymous |
| All loads of `nodememory` together; resident | 1,041 | 442 |

With four callers and with 1,024 that commit 4 MiB, on eight cores and tmpfs, the rates were 18.1 and 14.5, 20.4 and 16.9, and 21.4 and 17.7 commits/s: 80 to 83%.

**Cost.** The small calls of a client wait behind its own upload, as they did while it shared the link. On a small node, a commit of 90,000 fields fills the budget of large requests, so other large commits wait for it. With 32 idle cores, 19 to 24 of the 64 commits succeeded in 20 s, and the others were refused.

**Not bounded.** The kernel's socket buffers; a large Prepare that arrives on a detour, while it is decoded; and one oversize request per shard during the 250 ms of a handover.

**Tests.** `upload_linux_test.go`, `wideprepare_test.go`, `TestNodesStayWithin512MiBUnderAllLoadsTogether` and `TestReproduction/limits/concurrent-uploads-exceed-memory`.
The fuzz test of the frame reader bounded a large buffer by twice the bytes received. It now requires that 32 KiB have arrived and that the pool counts the whole buffer.
