# A rebuild over a link with latency did not converge

State: fixed.

Found by a model testing the storage engine. With a round trip of 100 ms, the transfer stayed at 8.5 MiB/s while the shard was overwritten at 25 MiB/s.

**Cause.** A transfer had one unacknowledged chunk of 1 MiB. Later rounds doubled only the rate limit.

**Fix.** Each round doubles the number of unacknowledged chunks, up to twice Raft's window. The receiver still stages them in order. After a resend, the sender empties its window before it continues.

**Cost.** Up to 8 MiB more memory per transfer on each side, from the fourth round on. The first round is unchanged.

**Test.** `TestSnapshotOvertakesTheWritesOnALinkWithLatency`.
