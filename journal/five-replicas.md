# Five replicas

This entry continues [five-replicas-in-the-store.md](five-replicas-in-the-store.md). It uses the rules R1 to R22 of
[storage-membership.md](storage-membership.md), [storage-lost-replicas.md](storage-lost-replicas.md) and [bug-accept-loss-original-disk.md](bug-accept-loss-original-disk.md).

## Problem

The goals were: any two nodes or any zone can be down; any two disks can return empty, corrupt or old; and the cluster resumes after a power loss although one node never returns.
A review of the first step, by a model that had not written it, found no wrong answer, and these defects:

| Defect | Effect |
|---|---|
| Only one voter was demoted. | While a zone was down, any restart stopped the shard. Three replicas survive that, so five were less available. |
| A learner waited for every assigned voter. | The planner replaces one replica at a time, so two dead nodes blocked each other. |
| R9 applied from two empty voters. | Two empty disks waited for a confirmed table, which five nodes cannot confirm while two are down. 7 of 150 seeds and a test on processes showed it, once a restart in that state was possible. |
| A forced configuration had two voters. | It acknowledged writes on two disks, and the three removed voters were a quorum. |

## A quorum always has three disks

Three replicas shrink to two voters that need each other. Five now shrink to three that need each other: a side of a configuration can be *unanimous*.
Raft sees a fourth voter that never answers. `VoterSet.GetQuorumSize` is the only definition of a quorum, and the replica count follows from it.

| Rule | Why |
|---|---|
| R23. A demotion keeps the size of a quorum. | Every commit and every later configuration needs all three voters. Two bad disks leave one that reports them, so the sync records and learners of R15 to R18 are not needed. |
| R24. A forced configuration has three unanimous voters. | Three complete voters hold every commit, and the other two are no quorum. R20 and R21 need only that each entry of the history needs every voter. |
| R25. A candidate with an inherited log ends its candidacy when a peer restarts. | R22 assumed that a voter without an entry of the history has used no vote of the other disk. With three voters it can hold that vote, be verified by the original disk, and then win without that disk's commits. Found on paper. |
| R26. The count changes by one joint configuration, from the voters to all assigned nodes. | R2 covers any two sides. Four voters are placed 2, 1, 1, and would depend on one zone during a whole copy. |
| R27. A leader steps down if one of three or four voters of five restarts. | The reset in place would pass through a quorum of two. |
| R28. R9 applies once the empty voters are as many as a quorum. | A move needs a quorum, so otherwise a voter with data knows of it. |
| R29. With the setting, a learner of more than three voters ignores a silent assigned one. | The rule that it replaces protects availability only. |
| R30. A unanimous voter whose log ends before the configuration's entry is incomplete, as one of two is. | I first omitted it, since the floor keeps the shard safe. But if the creator of a forced configuration then lost its disk, the shard stalled, and `accept-loss` saw no outage. |

R3 is unchanged: a restart needs the report of every voter, and a demotion ends that wait after 6 s.

| Option | Verdict |
|---|---|
| Three voters with a majority of two | Unsafe, as the first entry says. |
| Four voters, and the reporters ignore the silent one until it has accepted the new incarnation | Safe on paper, but a new exchange, and a cut link could keep a live voter fenced. |
| A forced configuration with a fourth survivor as a learner | It would save one copy. But a learner does not vote, so it can verify a leader that lacks its commits. Rejected. |
| Tables with four replicas, so that ordinary moves change the count | Two moves per shard, and R26's dependence on one zone. Two dead nodes could not be dropped, since a move ends only with all its voters. |

The price is that of R13: a demoted replica cannot stand in for a third that fails before its promotion.

## The three goals cannot all be defaults

Let the shard have the replicas A to E.

- *Run 1.* All five are current. The power fails, and C never returns. By the third goal, A, B, D and E serve.
- *Run 2.* At the same instant, the disks of A and B are copied, and D and E stop. By the first goal A, B and C commit a write, whatever they must store for that.
  The power fails. A and B start from the copies, D and E from their disks, and C starts slowly.

Until C answers, the four nodes read the same bytes and receive the same messages in both runs. So they serve in run 2 too, without the write, although only two disks are old.
That contradicts the second goal. The argument assumes nothing of the protocol, and no clock can tell a slow C from a dead one.
In general, `n` nodes need `n > down + old + silent`, which is 6 here. The journal's earlier claim stands.

| Way around it | Verdict |
|---|---|
| Commit on four of five, and on three only after a demotion | It meets each goal in isolation. But run 2 erases the demotion with the two disks, and gives a wrong answer that the default prevents today. It also waits for the second slowest disk. |
| Also record each demotion on nodes outside the group | With the previous row it is safe from six nodes on. Every outage of two nodes would stop writes until a second consensus has recorded it, and every restart would need that quorum. Not built. |
| The commits that gossip spreads | Up to 1 s late, and absent in a cluster of five. It detects most such cases, and proves nothing. |
| Seven replicas, with a quorum of four | Sufficient, with fencing of the silent node. It stores and sends 2.3 times as much as three. Not built. |
| Tolerate one old disk and one silent node | A wrong answer for two old disks and a slow start. |

So the default meets the first two goals. With `--assume-no-disk-rollback` it meets the first and third, and the second for empty, corrupt and detected disks.
Without the setting, `accept-loss` resumes such a shard and loses nothing, unless run 2 has happened.

## The table and the commands

`Settings.replica_count` is the goal, and each shard gets there by one move without a source. The controller stores everything in the table, so an interruption changes nothing.
A change back cancels an unfinished one, and prefers to drop the nodes that are down. Release 0.4.0 refuses a table with five replicas, so the command needs a finalized
upgrade and no old client. I rejected a second list of replicas for old clients: they would also need moves that name only the first three.

On 399 modeled nodes, the change to five takes 1,999 moves for 1,995 shards, and leaves a median of 11 Raft peers per node, at most 27. A new cluster has 8. The change back leaves 2, at most 6.
I expected fewer if peers ranked before load until a node reaches the mean. That gave 29, at most 54, and 2,109 moves, so I reverted it.

The client's admission keeps its threshold of four overloaded nodes. A slow follower delays only the leaders whose quorums prefer it, which are two of five.

## Cost

Commit 403f1099 on an idle machine with 32 cores and one disk: six nodes, 30 shards, 100,000 keys and 4 s per figure. Three runs of each count alternated.
That commit precedes the batches of lazy followers and the quiescent shards.

| Workload | Replicas | At 10,000/s: commit p50, ms | Commit p99, ms | Node CPU per transaction, µs | With 1,000 calls in progress, per second |
|---|---|---|---|---|---|
| `boards` | 3 | 10.3, 8.9, 8.9 | 35.7, 20.0, 18.6 | 432, 438, 460 | 41,049, 57,552, 56,054 |
| `boards` | 5 | 12.7, 13.7, 14.8 | 24.8, 26.2, 24.5 | 537, 573, 657 | 43,698, 47,775, 45,595 |
| `commits` | 3 | 11.8, 13.5, 12.5 | 25.5, 28.7, 27.0 | 499, 519, 514 | 30,368, 33,327, 33,907 |
| `commits` | 5 | 15.6, 16.6, 15.7 | 27.1, 30.4, 26.4 | 859, 941, 919 | 32,002, 30,378, 30,985 |

By the medians, five replicas serve 19% fewer `boards` and 7% fewer `commits`, add 3 to 5 ms to a commit, and take 31% and 79% more CPU. Nodes that are limited by their CPU
should therefore lose more throughput than this machine did. I did not measure separate machines.

## Evidence

- **Simulation.** 500 seeds of the default, 500 with the setting, and 550 with changes of the count passed. The faults include two old disks beside a silent node, and the return of a given-up disk.
  The last 150 of each ran on commit ce5555e1. Each rule has a `five.*` mutation, except R26, which has `TestReplicaCountChangesInOneStep`.
- **Audit.** With five replicas, all 24 faults passed in 126,866 calls, and 5 minutes of overlapping faults on eight nodes in 173,445. Changes from three replicas to five and back passed in 69,886.
  The first run reported two stale watches. The audit had counted its own pause of the traffic, which now exceeded 30 s.
- **A change under load.** Nine processes on four shared cores, 45 shards and 1,000 transactions/s. The change to five took 6.2 s. Two nodes then lost power, a third rebooted 12 s later,
  and the two returned. The change back took 2.6 s. None of 94,877 transactions failed.

The stress scenarios of [assume-no-disk-rollback.md](assume-no-disk-rollback.md) ran once each with five replicas, without a violation:

| Fault | Shards down by default | With the setting | Failed calls with the setting |
|---|---|---|---|
| The largest of three uneven zones loses power | 0 of 50, and no failed call | Not run | |
| Power loss, and one node does not return | 25 of 30 | 0 | 0 of 53,105 |
| Power loss, and one zone does not return | 30 of 30 | 0 | 0 of 53,407 |
| Zone a is down, a node of zone b dies, and zone a returns | 15 of 30 | 0 | 90 of about 60,800 |

The last three defaults are from an earlier pass, which shared its four cores with other clusters. With the setting its shards also resumed, but up to 35% of its calls failed.
`accept-loss` resumed each waiting shard without `--discard-writes`.

## What remains

- The third goal needs the setting, and so does the last row above, in which three replicas are absent at once.
- `accept-loss` with four survivors rebuilds one of them.
- After the loss of three disks, `accept-loss` still [waits for a copy](blocking-snapshots.md). Two lost disks no longer need the command.
- I looked for code that `DecideRecovery` had made unnecessary, and deleted only the rule for learners of four voters. Each other mechanism detects a documented case, or reads the directory of an earlier release.
  `replica` went from 113 methods to 95, by `historyGuard` and `membershipDriver`.
