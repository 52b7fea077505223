# The loss of a whole shard of an outside store cannot be accepted

State: open for custom stores whose agents have not halted.

Found by a model that followed the manual. Storage nodes with `--external-agents` lost all disks, and `node bootstrap --discard-writes` started their shards empty.
The agents halted and named `accept-loss --store`, which failed with "shard 2 is missing from its server". After a restart they exited with that error.

**Cause.** The acceptance rewrote leases, and only `init` created them. A wrong prefix or order of servers gives the same error, and an empty shard there would report saved keys as absent.

**Fix for halted agents.** With `--discard-writes`, the command first gives each missing shard its state after `init`, but halted. It writes nothing if another shard is unreachable or foreign. A halted agent now starts without the shard, since it serves nothing.

**Safety.** That state equals a rollback to the time of `init`, which the acceptance already covers. The halt record precedes the lease, so earlier sessions end. If agents use different prefixes, the command fails before it ends the halt.

The reported case passed on real processes, with and without a restart of the halted agents. The command without the flag was refused, and so was the earlier session afterwards.

**Fix for other agents.** An agent halts only if it sees its shard vanish. It does not if it was down, if an emptied etcd looks like a reinstalled member, or if its PostgreSQL table is dropped.
Halting there would turn a mistyped prefix into an outage that outlasts its correction. So if the agents refuse the command with `--discard-writes`, it opens the store itself, and creates the table and the missing shards in the same halted state.
Running agents then halt, and the command continues. Stopped ones start halted, and the command is repeated.

**Safety.** The command creates no lease without the mark and the halt record, and accepts nothing itself. It creates no shard if an agent serves one that it finds missing, since their stores then differ.
The leases have acceptance number 0, which is a rollback like any other.

**Cost.** That run needs the store's password files and a route to the store. The leases also hold the finalization, so a cluster that has lost all of them can need `upgrade finalize` again.

Four cases passed on real processes, each twice in a row in one cluster: a dropped table and an emptied etcd, with running and with stopped agents. The earlier session was refused each time.

**What remains.** The command cannot open a custom store. Its agents would need a consent at their start, which is a new option of `jubileeagent`.

**Tests.** `TestLossOfAWholeShardCanBeAccepted`, `TestNoShardIsRecreatedBesideOneOfAnotherCluster` and `TestAgentsHaltOnTheShardThatAnAdministratorRecreates`. `TestShardsThatWereLostWhileNoAgentRanCanBeAccepted` runs the command on PostgreSQL, and failed without the fix.
`TestShardThatWasLostWhileNoAgentRanCanBeAccepted` is an expected failure.
