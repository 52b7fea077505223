# One slow link delays large commits to healthy nodes

State: fixed.

Found by a model testing overload, memory and scale. A client's link to one node fell to 2 MB/s, while the client sent it 8 commits of 1 MiB per second. Its commits of 100 KB to other nodes took a median of 6.0, 5.9 and 6.5 s instead of 6 ms. With the slow commits on a second client they took 5 ms.

**Cause.** All commits of 64 KiB or more shared one FIFO budget of 32 MiB, which those to the slow node held until their deadlines. A throttled node had the same effect.

**Fix.** If all commits that hold the budget use a node or store server that a waiting one avoids, that one takes one of two further pools of 8 MiB (`bulk.Budget`). The healthy commits took a median of 4 to 6 ms in four runs.

A limit for each node was rejected on paper: commits that use both a slow and a healthy node would fill the limits of both. Two slow nodes with separate commits still fill the budget.

**Tests.** `TestSlowNodeDoesNotDelayLargeCommitsToOthers`, and those of `internal/base/bulk`.
