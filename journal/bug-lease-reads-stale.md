# A suspended leader with `--lease-reads` could return stale data

State: fixed.

A model found it among the manual's limits. With the flag, a leader answered Get without a quorum for 150 ms of its monotonic clock. If that
clock stops with the machine, the lease outlasts the election of a successor. One machine cannot stop the clock of one process, so it was shown on a simulated clock.

No lease is safe under every pause: a leader whose clocks have all stopped observes the same as one that was not paused, until it exchanges a message.
That exchange is the read round. So the flag and its code are removed.

**Cost:** clusters that set the flag lose its lower median read latency ([measurements](storage-engine.md)), and must remove it from their command lines.

`TestEveryReadNeedsAQuorumAlthoughNoTimeHasPassed` isolates a leader directly after a read. It fails on the earlier code with leases enabled.
