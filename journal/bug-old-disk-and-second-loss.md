# One old disk and a second lost one lost writes silently

State: impossible. The fixes that [a review](impossibility-review.md) listed are built.

What remains needs an image of the disk or an earlier directory after a reboot, and that neither a surviving sync record nor [a reachable node](#second-attempt-gossip-the-commits) knows the commit.

A model found it among the manual's limits, and showed it on three processes: node 3 is down, nodes 1 and 2 commit, node 1 returns with an old copy and node 2 with an empty disk. Release 1217076 served the old values.

**Cause.** Sync records existed only with two voters, so an old copy looked like a lagging replica.

**Fix.** [recovery.md](../docs/recovery.md#old-disks) has the argument.

- Every replica keeps a record. A disk behind it counts as empty, unless some voter's log reaches the record. Two old disks and a current one thus still need no operator.
- A running replica reports the commit index that it last heard of. A shard whose logs all end before that stays down, even without records.
- A replica [records each commit](bug-sync-record-proves-loss-but-shard-serves.md) before it applies it.
- Files that a tool has copied have other birth times. Such a replica counts as empty while another voter has lost its data. With `cp -a` and no records, three processes served the old value, and now wait for `accept-loss`.
  They still served by themselves after all three directories were moved with `cp -a`, and after `chown -R` together with one empty disk.

The three processes now stay down until `accept-loss`, as they do after a rollback of all three disks.

**Cost.** One `pwrite` to memory per log sync, of 40 bytes per shard. A deliberate return to copies needs empty runtime directories, or `accept-loss`.
Two old disks also need `accept-loss` if the third node stopped shortly before them, even without a client. An idle agent stores a new ceilingTs about every 0.3 s, and its successor must start above that.

A disk that is lost while another node moves to copied files needs `accept-loss`, even if the copy is current. Each start syncs one more file.

**What no replica can detect.**

1. A, B and C have equal logs. The power fails, and A's disk is lost. One replica is lost, so the shard must resume.
2. As 1, but C stops first, an image of B's disk is taken, and A and B acknowledge a write. B boots from the image. The shard must not resume.

All three have the same disks, and empty memories, in both. Waiting whenever the remaining disks are unproven would make execution 1 need an operator. An agent or client that has seen the write need not survive either.

**Check of the argument.** A model that did not write it found that it holds. Execution 1 is a restart of all nodes with one lost replica, so it must resume by itself.
It needs no power failure either: a reboot of B while A's disk is lost has the same twin, if C was cut off. The only rule left is to count every rebooted disk as a copy, which gives up execution 1.
A prototype of that rule passed this bug's test. But it failed `TestUncommittedEntryDoesNotMarkARebootedVoterAsLost` and 7 of 12 seeds of `TestSimulationOfOneLostDiskBesideALearner`, in which only one disk is lost, so it was not kept.
Nor would it end the loss: if A also returns with an image, the three disks equal those of a plain reboot of all nodes. No further part can be told apart, other than by a wait for [other nodes](#second-attempt-gossip-the-commits).

**Tests.** `TestCopiedFilesAndEmptyDiskDoNotHideALostWrite`, `TestCopiesOfAllDirectoriesServeAndSurviveALaterLoss`, `TestOldDiskAndEmptyDiskDoNotHideALostWrite`, `TestSimulationOfRollbacks` and the scripted tests in its file. `TestOldDiskOfARebootedMachineAndEmptyDiskDoNotHideALostWrite` is expected to fail.

## Attempt: ask the other nodes

In a prototype, an agent did not take over a shard whose stored ceilingTs was below the gossiped resolvedTs. It ran on five processes with one shard.

| Run | Result |
|---|---|
| All three replicas return to copies that are 6 s old, without records | No answer, as intended, at each of six starts |
| The same, but the other two nodes are paused until 3 s after the start | The old value, also after they had continued |
| Two empty disks, an old one, and `accept-loss` | The shard stayed down, and the command timed out |

It was not kept, since it defeats the operator's remedy. Waiting for the other nodes would stop a shard whose replicas all run.

## Second attempt: gossip the commits

Kept. Leaders gossip their latest commit with its history and generation, and a replica that lacks it does not lead. [recovery.md](../docs/internals/rollback-detection.md#commits-that-other-nodes-know) has the argument.
The rule compares log entries instead of timestamps, so it needs no threshold. `accept-loss` starts a history, which voids the evidence.

Old replicas can overtake the lost commit before they hear of it. So a reply has the commit from before the merge, and a node that finds two commits contradictory gossips that too.

| Run on five processes with one shard, one each | 629f406 | Now |
|---|---|---|
| All replicas restart with their disks | Not run | The new value |
| An empty disk, an image and a lagging replica | The old value | No answer. The new value once the first disk returned; in another run, `accept-loss` resumed the shard. |
| Three images | The old value | No answer, until `accept-loss` |
| The same, and the other two nodes are killed and restarted too | Not run | No answer, until `accept-loss` |
| Three images, while the other two nodes are paused | Not run | The old value, but no answer 3 s after they had continued |

An image was a copy without `birth-time`. In 480 simulated runs with random faults and repeated old commits, no shard was stopped by mistake.

**Cost.** Under 35 bytes per shard in a gossip exchange, and about 17 more after an `accept-loss`. Throughput was not measured.
A return to copies from different instants can now need `accept-loss`.

**What other nodes cannot expose.** In each case, an execution without a loss looks the same to the replicas, and requires service.

| Case | The execution without a loss |
|---|---|
| No node has heard of the commit: it is from the last gossip rounds, or from 1 s more if those nodes crash too | The shard was cut off from the other nodes, and wrote nothing. Shorter intervals would narrow this case, but only a wait for them would end it. |
| No such node has answered yet | Those nodes are down. |
| The old replicas have first replaced a quorum of the commit's voters | The commit is from former replicas that returned with old disks. Only the time of each change of the voters could tell, and a restored machine's clock proves nothing. |

**Tests.** Those in `internal/storage/knowncommit_test.go`, `internal/storage/witness` and `internal/server/gossip/commits_test.go`.

## Third attempt: more configurations, more terms, and a safer file

Kept. A model found the first four gaps by reading the second attempt, and the new simulation found the fifth.

| Gap | Fix | Five processes, three runs each: before | After |
|---|---|---|---|
| A demotion by the old replicas voided the lost commit. A lost commit of a later configuration was not compared with their own. | A commit states its voters. Two commits of a history are compared if every quorum of the earlier has a voter of the later. | 10 of 10 writes lost silently | The shard waits, and `accept-loss` resumes it |
| The old replicas were two terms further, and had truncated their logs. | Their leader compares the commit with the stored leaders. Other nodes pass it on. | 10 of 10 writes lost silently | The shard waits, and `accept-loss` resumes it |
| The file was saved every 5 s, and not at shutdown. | It is saved every second and at shutdown. | 10 of 10 writes lost silently | The shard waits, and `accept-loss` resumes it |
| A crash during a save lost the file. | A rename replaces it. | Not run | Not run |
| A replica used the commit only from its first tick. Two voters could hold an election before that. | It reads the table each time. | 6 of 400 simulated seeds failed | 0 of 400 |

With the replicas' own disks, the same runs served every write without an operator.

**Safety.** A history has one Raft log, whatever its configurations. So two of its commits contradict each other only if a quorum has lost an entry, and no rule stops a shard otherwise.
Former replicas can make such a commit by themselves. Without the condition on the voters they stopped the current replicas, in `TestCommitOfFormerReplicasDoesNotStopTheCurrentOnes`.
`accept-loss` and `node undo` start a history, which voids all evidence. Releases without history IDs raised the generation by 2²⁰ instead, so commits that far apart are not compared.

A node without a replica dropped a lost commit for one that was two terms further. It now routes the commit to a voter through its neighbors, so it opens no connection.
That ran only in the gossip's simulation of 400 nodes. Each node that knew the commit sends it once, so the loss of all those messages equals a commit that no node has heard of.

Three runs of seven processes with intact disks had 88 kills, stops and pauses of up to all nodes, under load. No fork was reported, and every shard resumed by itself with every write.

**Cost.** Up to 8 more bytes per shard in a gossip exchange. Two syncs per second and at shutdown, for 81 bytes per shard. One scan per old term that a leader hears of, and for a few rounds at most one more exchange per neighbor.
Old replicas that have served can now need `accept-loss` in more cases, even if the current disks return.

**Tests.** The same files, `TestStoredLeadersExposeALostCommitOfAnEarlierTerm`, and the nine mutations `knownCommit.*`. `TestSimulationOfRollbacksWithKnownCommits` has a fault that only a known commit exposes.

A further model confirmed the two executions, but only given the promise that a shard resumes without an operator: waiting is safe in both. A bounded wait for reachable gossip neighbors would narrow the case, and was not tried.
