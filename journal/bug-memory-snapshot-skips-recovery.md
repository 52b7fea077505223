# A node that resumed from a snapshot of its memory could lose writes

State: open after an attempt.

The case at the end is impossible to fix. By reasoning, [a resumed leader that restarts before it reaches a peer](bug-resumed-leader-corrupts-restarted-peers.md) is not detected either,
and one that loses power just after the detection keeps its entries. Neither has a test of its own.

A model found it among the manual's limits, and showed it in the simulation. Recovery runs when a process opens its disk, which a resumed snapshot does not do. It then formed a quorum with a lagging replica.

**Fix.** Frames are numbered. A process that learns from a peer of frames or incarnations that it has forgotten stops, and recovers as one that has lost its data. Until then peers drop its appends.
[recovery.md](../docs/recovery.md#snapshots-of-memory) has the argument. A count of sent frames alone would not do, since the resumed process can send more than its original had.

The simulation found two gaps in the first version: two followers that had exchanged no report counted nothing, and a peer that had restarted was taken for a duplicate.

**Cost.** Three integers per frame, and one frame per 0.9 s between followers. An append that a later frame overtakes is dropped, and sent again.
With 30% of the messages reordered by a fault hook, three nodes on a busy host committed 31 to 63% less, in six pairs of runs. No call failed.

**What no node can detect.**

1. C is cut off. B's machine is paused, A fails, and B resumes and reaches C. One replica is lost, so B and C must serve.
2. B's machine is copied at the instant of that pause, and continues. A and B acknowledge a write, and A fails. B returns to the copy and reaches C. They must not serve.

B and C have the same memory, disks and messages in both. Some hypervisors announce a new generation ID to the guest. Jubilee does not listen for it.

**Tests.** `TestSimulationOfRollbacks` and `TestLeaderFromAMemorySnapshotAppendsNothing`. `TestNodeFromAMemorySnapshotDoesNotLoseAWrite` is expected to fail.
All set the state of the process directly. A real snapshot showed [two more gaps](bug-resumed-leader-corrupts-restarted-peers.md).
