# One decision function for recovery

## Problem

A design review by a model classified the 411 bugs of release 0.4.0. Rollbacks and recovery had caused 124, and 15 of those came from an earlier fix.
It counted 14 mechanisms in about 6,500 lines. `evaluateReports` had a cyclomatic complexity of 29, and one of its conditions joined six predicates,
of which two wrote to the disk. `replica` had 199 methods. A rule could be tested only through a cluster, and several assumed three voters.

## Design

`recovery.DecideRecovery` takes the configuration, the local report and the peers' reports. It returns Wait, Join or a halt, with a term and a floor.
The local replica is described by the same report as its peers, which removed the second half of each predicate.

Let Q be any majority of either side of the configuration. Three conditions make a join safe for any number of voters:

1. *Fencing.* Every possible leader has reported, so none still counts a vote or acknowledgment of an earlier incarnation.
2. *Intersection.* No Q consists only of voters that have lost entries beyond the latest log. Copies count as lost beside a known loss.
   So each committed entry and each elected term is in a report.
3. *Known commits.* No sync record, learner or lagging voter knows a commit beyond the latest log.

[storage-recovery.md](storage-recovery.md), [storage-membership.md](storage-membership.md) and [storage-lost-replicas.md](storage-lost-replicas.md) derive the rules.
Only one was wrong for five voters: a commit that a peer has heard of proves a loss only if the remaining voters are no quorum. Otherwise they may have made it after their reports.

| Package or type | Owns |
|---|---|
| `storage/recovery` | The decision, the floors, the meaning of sync records, and the rules of histories. No I/O. |
| `storage/rollback` | File times, frame counters and clocks. It knows no replica. |
| `base/continuity` | `Position` and the test for a fork, for served positions, gossiped commits and clients |
| `recoveryDriver`, `conflictDetector`, `commitVerifier`, `movePlanner` | The exchange of reports, log checksums, gossiped commits and planned configurations of one replica |

## Options

| Option | Verdict |
|---|---|
| Intersection alone: with five voters, a restart needs only three other reports | Unsafe, found on paper. A silent leader has the old incarnation's acknowledgment. A voter reports, and then acknowledges the same entry. The entry commits on two real disks, and the other three elect a leader without it. It needs the accepted incarnations in every vote and acknowledgment. |
| A chained hash in place of the log samples | Not built. It changes messages and files, so both mechanisms would exist during a rolling upgrade. |
| A plain struct for reports | Not built. It adds a conversion of 15 fields, and the enumeration takes about 1 s without one. |
| Delete detectors | Rejected, since each covers a documented case. I had aimed for a third fewer lines, but the two steps added 390. `replica` has 114 methods. |

## Evidence

- Before I deleted the old code, I ran it beside the new function on all 2,204,496 enumerated scenarios, and on 5,000,000 random inputs with up to four members.
  Those included bootstraps, unusable reports and proposed voters. Every action, term, floor, status and sync record was equal.
- 400 seeds of `TestSimulation` and of `TestSimulationOfRollbacks` sent the same frames at the same times before and after the change. After the move of the detectors I repeated 100.
- One input differs on purpose, and no seed showed it: a report of an earlier generation is now always ignored. Some predicates had still read it.
- `TestEveryDecisionKeepsTheCommittedEntries` starts from what each member really acknowledged and what happened to its disk, with nine faults in eleven configurations.
  It checks the floor and the term against the real commit index, and that every tolerated scenario resumes.
  It has one linear log and simultaneous reports, so it cannot check fencing. The simulation does that.

The enumeration found no bug. Its first failure was an impossible scenario, in which a learner of two voters had an uncommitted entry.
The first detector that I named for the mutation `decision.lostCommit` passed with it, so that rule now has a direct test.
