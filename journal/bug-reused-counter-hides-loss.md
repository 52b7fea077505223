# An agent without its state file hid a loss that the other files counted

State: fixed.

- **Found** by a model testing outside stores. A failover lost the last commit but no renewal of the lease. Its writer started first, without its file, and committed other keys.
  The other agents then reported nothing, and reads returned the old value.
- **Cause.** The new process incremented the lowered counter past the lost count, and the others tested only for a lower value.
- **Fix.** The first increment of a counter by a process adds a random number from 2^32 to 2^44, and appends the old and new count to the value, in one compare-and-swap.
  A known count inside such a gap halts the agent. A candidate keeps the counts from both sides of a gap, in memory and in its file, until it has verified the earlier one.
- **Safety.** In one history, a counter never has a value inside a gap, so a correct store raises no alarm. A lost count is above the value that the new process loaded.
  It is thus in the new gap or above the stored count, unless the random gap ends just below it. No clock is involved.
- **Limit.** A value lists 8 gaps, so that the keys and their sizes stay bounded. The ninth process of one agent that writes before any comparison
  [hides the loss](bug-outside-store-rollback-undetected.md).
- **Result.** On real processes, the old value was served in the one run before. All three agents halt in the 4 runs after. Stores and files of 1217076 and 629f406 opened with all keys and no halt.
- **Cost.** Up to about 300 more bytes in each batch of writes; the effect on latency was not measured. Keys, messages and state files keep their formats.
  Commit 629f406 cannot parse the new values, so an agent that returns to it would report a loss.
- **Tests.** `countgaps_test.go` in `internal/cluster/lease`, and the mutations `lease.skipCounts`, `lease.verifyGaps`, `lease.keepGenerations` and `lease.discardGenerations`.
