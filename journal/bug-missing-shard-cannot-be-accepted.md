# The loss of a whole shard of an outside store cannot be accepted

State: open for agents that have not halted.

Found by a model that followed the manual. Storage nodes with `--external-agents` lost all disks, and `node bootstrap --discard-writes` started their shards empty.
The agents halted and named `accept-loss --store`, which failed with "shard 2 is missing from its server". After a restart they exited with that error.

**Cause.** The acceptance rewrote leases, and only `init` created them. A wrong prefix or order of servers gives the same error, and an empty shard there would report saved keys as absent.

**Fix for halted agents.** With `--discard-writes`, the command first gives each missing shard its state after `init`, but halted. It writes nothing if another shard is unreachable or foreign. A halted agent now starts without the shard, since it serves nothing.

**Safety.** That state equals a rollback to the time of `init`, which the acceptance already covers. The halt record precedes the lease, so earlier sessions end. If agents use different prefixes, the command fails before it ends the halt.

The reported case passed on real processes, with and without a restart of the halted agents. The command without the flag was refused, and so was the earlier session afterwards.

**What remains.** An agent halts only if it sees its shard vanish. It does not if it was down, or if an emptied etcd looks like a reinstalled member. It then exits at its next start, as an emptied etcd showed.
Nor does it halt if its PostgreSQL table is dropped: the other servers' shards keep serving, and the command is refused.
Halting there would turn a mistyped prefix into an outage that outlasts its correction. A fix needs a consent at the agent's start.

**Tests.** `TestLossOfAWholeShardCanBeAccepted` and `TestNoShardIsRecreatedBesideOneOfAnotherCluster`. `TestShardThatWasLostWhileNoAgentRanCanBeAccepted` is an expected failure.
