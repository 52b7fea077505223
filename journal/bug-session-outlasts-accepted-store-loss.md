# Rarely, a session continues after the accepted loss of its write on etcd

State: open.

Found by CI. `TestAcceptedLossExpiresFeedCursors` returns etcd's keys to an earlier state, one at a time, while the agents run, and accepts the loss. The next write of the session that made the lost write must be refused.
It committed in 2 of 80 runs at 1a8819cb, and in 4 of 122 with the executable of e9bacbbe.

**Suspected cause, from reading.** An agent halts on an earlier shard, and stores this shard's key under `halts/` with the write count from before the return. The test then restores the lease, and does not delete that key, since its scan preceded it.
The session's position then counts as intact. If so, it needs a store that returns key by key while agents run. That is not confirmed, and no fix has been tried.

**Test.** That test is unchanged, and fails about 3% of its runs.
