# Five replicas in the store

## Problem

Three replicas tolerate one fault. The store assumed three in its moves, demotions, lazy followers and stored commits, which silently dropped a fourth voter.
`storage.Config.Replicas` now accepts five nodes. [five-replicas.md](five-replicas.md) completes the work below, and replaces the first three rules.

## Rules

| Rule | Why |
|---|---|
| At most one voter is demoted. | A quorum of four voters still has three disks. |
| A change needs each new voter and three voters in all to be current. | With "all voters", neither of two dead nodes could be demoted or replaced. For three replicas the two rules are equal. |
| A learner of four voters joins with the reports of three that have caught up, if the fourth is leaving. | That dead voter cannot be demoted. Without the rule, neither of two dead nodes was replaced. |
| A leader resets a restarted voter in place if the voter count is odd, and otherwise steps down. | Removing one of an odd number leaves the size of a quorum unchanged. |
| A follower is lazy if half of the followers are healthy and precede it. | The leader needs only those. |
| The file of known commits has five voters only if a commit has more than three. | Release 0.4.0 can still read the file of three replicas. |

A design review proposed demoting down to three voters. I rejected that on paper: a commit would rest on two disks. Also, two images from that time and one voter that had missed the promotion
would be a complete group. The price is that a restart beside two dead nodes waits, without [the setting](assume-no-disk-rollback.md).

## Evidence

`TestSimulationOfFiveReplicas` isolates two nodes, and erases or restores two disks at a time, among crashes, reboots and moves. 80 seeds pass by default, and 80 with the setting and without images. An earlier version, with a wider rule for learners, passed 400 of each.
It omits the scripted faults of three replicas, so it never forces a configuration. Nothing has run on real processes, and I measured no cost.

## What remains

- A forced configuration has two voters. With five, it deletes up to two intact replicas, and the removed three are a quorum until they learn of it. It needs four voters and its own argument.
- The offline export takes generation 0 for three voters. The placement table, the planner and the commands also assume three, and the count cannot change.
- A learner waits for every assigned voter. So two dead nodes must be unassigned together.
- By default a restart still needs every voter, for the [fencing](recovery-decision.md#options) of a silent leader.
- Two goals conflict: tolerating any two old disks, and resuming after a power loss without one node. A write on A, B and C is lost if A and B are old and C is silent, and the four running nodes cannot tell.
  The default meets the first goal, and the setting the second.
