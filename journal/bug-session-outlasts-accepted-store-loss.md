# A session continued after a quick acceptance of its write's loss

State: fixed.

Found by CI. `TestAcceptedLossExpiresFeedCursors` returns etcd's keys to an earlier state while no agent runs, and accepts the loss as soon as all agents have halted. The next write of the session that made the lost write must be refused.
It committed in 2 of 80 runs at 1a8819cb, and in 4 of 122 with the executable of e9bacbbe.

**Cause.** A client compares its session's position with the key under `halts/`. Only a halted agent's poll stored that key, and the first one comes up to 0.2 s after the halt.
An acceptance within that time raised the lease's number without the key, and later polls took the lease for one that already had it. A slow or unreachable store prolongs that time.

The first guess was a key from the middle of the return. That was wrong, since no agent runs then. A build that logged each `recordHalt` failed 12 of 90 runs, each without a call for the session's shard.

**Fix.** The acceptance stores that key too, before it changes a lease that has no mark of the same number.

**Safety.** Three operations mark a lease or raise its number: a poll, an acceptance and the creation of a missing shard. Each now calls `recordHalt` first, and writes the lease only after its success. The key is never overwritten, so it has a count from before the first mark.

**Cost.** One write per unmarked shard in `accept-loss --store`.

**Tests.** `TestAcceptanceRecordsTheHaltOfAnUnmarkedLease` failed without the fix, and detects the mutation `history.haltBeforeAcceptance`. The test of CI is unchanged, and passed 160 runs in a row under the load that had failed those 12.
