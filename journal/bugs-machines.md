# Bugs found on separate machines

The runs are in [fault-tests-on-machines.md](fault-tests-on-machines.md) and [bounded-metadata.md](bounded-metadata.md).
None was a wrong answer or a lost write. Most need slow processors and a real network: the same load on one large
machine had not shown them.

## The cluster stayed overloaded after a fault had ended

Three clusters that had held their load went to a median latency above 1 s, and stayed there until the load was
stopped, in one case after 7 minutes. The two under `boards` completed about a third of the offered rate. The triggers
were a node restart, the end of a full disk, and in the `churn` run nothing that we could identify.

The agents' path counters for 11 s of that state showed where the work went: 5,733 commit CASes, but 544,322 aborted
versions removed and 781,592 requests failed for an unreachable status shard. A slow status shard counts as
unreachable after 0.5 s. The Prepare then fails at once, and the writer retried within 50 ms, writing all its other keys
again. That kept the status shards slow.

| Cause | Fix | Regression test |
|---|---|---|
| Clients sent every call at once, whatever the latency | Admission by latency ([overload.md](overload.md)). By itself it ended the permanent state. | `TestSustainedOverloadIsRefusedAtOnceAndKeepsTheClusterBusy` |
| A blocked attempt was retried within 50 ms | A backoff of 0.1 to 0.2 s, doubling to at most 1 s | `TestBlockedCommitBacksOffAndReportsNoConflict` |
| Those timeouts were reported as "conflict with a concurrent transaction" | They name the blocking shard | The same |

## Three replicas ran out of memory after a 15 s cut of one link

With only the link between two replicas cut, service was nearly normal. After it healed, the three nodes of that group
grew from 0.4 GiB to between 2.9 and 7.6 GiB, while the packet-loss scenarios followed, and their 15 shards went down until we
stopped the run. On the one node that still gave a profile, most of the Raft loop's allocation was for reading and sending log entries. A leader that
probes a follower answers each heartbeat response with up to 1 MiB, and each round of reads causes one.

The pause test on one machine had found the same cause minutes earlier ([failover-under-load.md](failover-under-load.md)),
as a 5 s stall. Test: `TestHeartbeatResponsesOfALaggingFollowerCauseFewAppends`. With that fix the scenario has no slow second.

## A retraction was lost if it arrived together with its Prepare

During a partition into two halves that clients could both reach, every shard served, yet throughput fell steadily
from 2,000/s to 520/s. After 15 s there were 13,380 undecided attempts and 8,447 blocked keys, far more than the
transactions in progress could explain.

An agent handled a Resolve on arrival, but registered a Prepare's attempt only at the next `Flush`. When one loop
iteration held both, the Resolve found no attempt and was ignored. Normally a status query cleans that up later, so
nothing had noticed. With the status shard unreachable the version stayed, blocked more writers, and made them retract too.

A Prepare now registers its attempt when it is accepted. Test: `TestRetractionInTheSameFlushAsItsPrepareLeavesNoVersion`.
Its first version passed without the fix, because it read a counter before the key had loaded. In the rerun, of 30 s,
throughput stayed at 2,000/s with under 750 blocked keys. That build also had rule G9
([cut-off-shard.md](cut-off-shard.md)); we did not measure the two separately.

## Smaller ones

| Symptom | Cause | Fix | Regression test |
|---|---|---|---|
| Throughput fell by 60% or more for about 2 s when a node **returned** | Partly the probing above. Also, by our reading of the code, a node asked for the leadership of a shard that had caught up while its other replicas still received their backlog on the same connections. | It asks after 1 s in which none of its replicas was behind. With both fixes the dip is gone; we did not measure them separately. | `TestNodeTakesNoLeadershipWhileAnotherShardCatchesUp` |
| Under `churn`, agents held 1.9 million keys after 15 minutes, for 120,000 live ones | A key stayed cached after its tombstone was deleted, and the bound of 64 MiB was per shard | Such a key is evicted at once, and the agents of a node share one bound | `TestCollectedKeyLeavesTheCache`, `TestKeyCachesShareOneBound` |
| A replacement node, by mistake of a newer build, joined and then failed repeatedly with "malformed command" | The entry format had changed under the same format version | The directory's format version was raised. The wire version was not, since no release had the old format; after a release, such a change must raise both. | None for mixed builds |
| The log reported a full disk every 3 s, but never its recovery | No such message existed | "disk reopened" | None |
| An error that listed two unreachable replicas spanned two lines | `errors.Join` | One line | None |
