# A burst on one key made no progress on a slow host

State: fixed.

Found by a model testing why `TestBurstIsNotRefused` failed under the race detector. Its 5,000 additions to one counter were retried up to 4,000 times per second,
and in some runs none committed for 27 s. In others, calls were refused as overloaded. No answer was wrong.

- **No progress.** An agent tracks an attempt when it accepts its Prepare, but listed the Prepare only when its task first ran. After 250 ms behind other tasks, the review (G1) ended
  the attempt as unused, and the Prepare failed with `ATTEMPT_DECIDED`. The immediate retries kept the backlog above 250 ms. The review now counts every accepted Prepare.
  That decides nothing: a retraction or an outcome ends the attempt as before.
- **Refusals.** A write of one shard need not give up its turn after a long wait (Q6), since no other shard can abort it. The agent read that from the cached status record, which it evicts after 1 s.
  The attempt now remembers it, for waits for version capacity. Updates still use only the cache, since their [overload](bug-hot-list-hangs-node.md) was measured that way.

**Cost:** one or two hash lookups per Begin of one shard; not measured. [Counts](bug-tests-depend-on-host-speed.md) are from the in-process cluster, not from separate processes.

Tests: `TestPrepareBehindOtherTasksKeepsItsAttempt` and `TestSingleShardWriteKeepsItsTurnAfterALongWaitForCapacity` in `internal/protocol/agent`.
