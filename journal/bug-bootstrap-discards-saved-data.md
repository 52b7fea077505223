# `node bootstrap` on unmounted volumes discarded saved data

State: fixed.

Found by a model that reviewed the operator's commands. Three nodes restart on empty mount points, and an installation script repeats `node bootstrap`.
With 8b23ec4e it exits with 0, a saved key reads as absent, and the original directories then wait for `accept-loss 1 2 3`. The sync records had proved all along that the shard had data.
A lossless and a lossy `accept-loss` also had the same syntax.

**Cause.** One command was both an installation step and a way to give up data, and nothing stated which the operator meant.

**Fix.** Both commands refuse without `--discard-writes` where they may lose a saved write (`admin/losspolicy.go`). The refusal names the evidence, and says to stop the given-up hosts first.
The flag has no environment variable, which would stay set. `status` still prints the command without the flag, so that an operator who copies it reads the refusal.

## Safety argument

The checks only add refusals before requests that are otherwise unchanged. What needs an argument is that a command which passes them loses nothing.

**Bootstrap.** A saved write is in two logs and two sync records, and its commit reaches the other nodes by gossip. The command starts a shard only if *every* node of the table states that it has none of these:

| Evidence | Covers |
|---|---|
| A sync record with an entry | Unmounted or erased volumes, without a reboot |
| A file of sync records with another checksum | A wrong `--data-dir`. The checksum includes the path, so the node ignores these records otherwise. |
| A stored rollback or rebuild floor | A reboot after a start on the empty directory |
| `damaged-N` or `retained-N` | Data that is in no open log |
| A known commit of a shard that would start | Three reinstalled hosts in a larger cluster |
| A log of any shard | The same, if the file of known commits is lost too |

Silence is no such statement. A node that is down, or has a disk error, makes the command wait. One that is down and marked dead, or of 8b23ec4e, makes it refuse: the evidence is a message, whose absence differs from an empty one.
A command of 8b23ec4e checks nothing, so new nodes refuse requests without `is_loss_checked`. That command repeats its request until its timeout, and then prints the reason.
The automatic bootstrap runs the same check, except that its permit stands in for the report of an old node.

A repeated command that would start no shard succeeds. After an interrupted first bootstrap, some shards have logs. Those do not count if their generation, which is at least the time of their bootstrap, is later than the start of every process.
That compares clocks, but a wrong result excuses only this one kind of evidence. A node that has restarted since the data exists found a log when it opened its disk, and reports that. One that has not still has the known commits in memory.

**Accept-loss.** Each commit is on two replicas. So the survivors have it if at most one replica is lost, two running ones are neither empty, incomplete nor unconfirmed copies, and none has concluded from the reports that a commit is missing.
Nodes of 8b23ec4e report all these fields. The check covers all shards that are ready in a pass, before any is forced.

## Options

| Option | Verdict |
|---|---|
| Always require the flag | It would enter installation scripts, and protect nothing. |
| Count only evidence of the shard that would start | Three rebooted hosts would depend on the gossip alone, whose file may be missing. |
| Each node checks only itself | The request goes to one node. In the reproduction, node 3 had lagged and had no record. |
| Require the flag if `accept-loss` names two replicas, as the review proposed | Misses a demoted replica that was promoted, committed with the lost voter, and was then erased. The third can still have it as a learner, so `status` names one node. |
| Every node reports, and the command decides | Chosen |

## What remains

- If all hosts reboot without their volumes, no evidence exists.
- An old command that reaches an old node behaves as before.
- The flag is sometimes needed although nothing is lost: after a node restarts during an interrupted first bootstrap, or if one of two voters dies while their learner is being rebuilt. The audit passes it in the latter case, and still checks every write.

## Tests

`TestBootstrapOnUnmountedVolumesIsRefusedAndLosesNothing`, `TestOnlyTheFirstBootstrapWorksWithoutDiscardingWrites`, `losspolicy_test.go` and `dataevidence_test.go`, with the mutations `discard.*` and `evidence.*`.
Released tests that give up data now pass the flag. `TestErasedInitialNodesDoNotFormANewCluster` and `TestErasedMajorityStaysDownUntilTheLossIsAccepted` first require the refusal.

On three processes, once each: the reproduction exits with 2, and the original directories serve the key. A wrong `--data-dir`, an old node after a reboot of all, an old command and a lossy `accept-loss` are refused.
A first bootstrap after a restart, its repetition, and a lossless `accept-loss` in a mixed cluster need no flag.
On nine processes, a first bootstrap was killed after 6 of 18 shards, and its repetition started the other 12 without the flag.
