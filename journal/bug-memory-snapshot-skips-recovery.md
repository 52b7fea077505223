# A node that resumes from a snapshot of its memory can lose writes

State: not reached.

A model found it among the manual's limits. Recovery runs when a process opens its disk, which a resumed snapshot does not do. One case cannot be detected:

1. C is cut off. B's machine is paused, A fails, and B resumes and reaches C. One replica is lost, so B and C must serve.
2. B's machine is copied at the instant of that pause, and continues. A and B acknowledge a write, and A fails. B returns to the copy and reaches C. They must not serve.

B and C have the same memory, disks and messages in both. Only the hypervisor knows the difference.

Left to try, for the other cases: restart the incarnation when the hypervisor's generation ID changes, and number the frames of a session, so that a peer which has received later frames refuses the resumed process.

`TestNodeFromAMemorySnapshotDoesNotLoseAWrite` is expected to fail. It sets the replica's state directly, since a test cannot copy a process.
