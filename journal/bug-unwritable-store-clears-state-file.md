# A rolling restart accepted a loss while the store was not writable

State: fixed.

Found by a model reading the lease code, and shown on real processes. Agents reported a loss on a store that refused writes, and were restarted one at a time. Once it took writes, they served a removed member.

**Cause.** A halted agent cleared its state file at once. Only its marks in the store stop a restarted peer, and it could write none.

**Fix.** An agent keeps the position of each shard until its mark of that lease is stored. It also marks its leases at shutdown.

**Cost.** If the store was empty or not writable when the agents stopped, they report the loss again, and need a second restart.

**Test.** `TestRollingRestartOnAnUnwritableStoreAcceptsNoLoss`.
