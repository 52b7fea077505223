# How a restarted replica becomes safe

This entry assumes three fixed replicas. [storage-membership.md](storage-membership.md) extends it to moves.
[storage-lost-replicas.md](storage-lost-replicas.md) replaces its handling of a node that stays down, of `LostNodes` and of two lost disks.

## Problem

Raft assumes that a disk remembers every vote and acknowledgment. Ours may come back empty, as an old
copy, or damaged, and an old copy is indistinguishable from a current one. Three things break:

1. The replica can vote twice in a term, or acknowledge a leader that it helped depose.
2. It can vote for a candidate that lacks a write which it had acknowledged.
3. The leader's `Match` for it is too high. etcd raft never lowers it, and the next heartbeat panics
   the follower (`tocommit(5) is out of range`, reproduced by removing our reset).

## Options

| Option | Verdict |
|---|---|
| Rejoin under a new Raft ID | Not built. Two configuration changes per shard per restart, each needing a quorum. A restart of all nodes has no quorum, so it needs a second protocol anyway. |
| Make the leader step down | Not built. Every follower restart would cost an election, and it fixes only item 3. |
| Rejoin from the leader alone | Unsafe, see below. |
| Hear from every replica, then restrict votes | Chosen. One procedure covers bootstrap, one restart and a full restart. |

I began with two procedures, "catch up from a confirmed leader" and "hear from everyone". With three
replicas a leader confirmed without the restarted replica means that both others answered, so the
first is a special case of the second.

**Why a live leader is not enough.** L leads, R restarts, C is silent. Perhaps C is dead and R's disk
is current. Or L was paused, R and C elected C and committed writes, and R came back with a copy from
before that. L and R see the same things in both cases, and only a clock could separate them. So the
shard waits for C, or for the operator's `LostNodes`. This is the availability that we pay: with one
node down, a restart of a second one stops the shard even though two are then running.

## Procedure

Each opening of the disk draws a random incarnation. Incarnations cannot be counters, since the disk
that would store the counter is what we distrust.

1. **Fencing.** A frame names the sender's and the recipient's incarnation. A node switches to a new
   incarnation of a peer only if the frame echoes an epoch that it increments at each switch. A dead
   incarnation cannot know the new epoch, so switches only go forward. My first idea, "accept whatever
   incarnation addresses me", lets a delayed frame switch back.
2. **Reset.** At a switch a leader removes and re-adds the peer with two local `ApplyConfChange` calls,
   which zeroes `Match` with no election. In between the quorum is two of two, which is stricter.
3. **Reports.** The replica asks both peers for their term, last log position and accepted incarnations.
4. **Join.** It takes the highest term with its vote spent. The highest position is its floor. It drops
   vote requests below the floor and does not campaign until its synced log reaches it.

## Argument

Assume that each acknowledged write is still on one disk or in one running replica.

- *Terms.* A vote of the old R mattered only if it was for another replica, which then had that term,
  or for R itself, in which case another replica voted in that term. Reports are sent after R's
  restart, so the highest reported term covers both. R never votes in it or follows a lower one.
- *Log.* An entry committed with the old R's acknowledgment is in another log. The highest log is at
  least as up to date as that one, so it contains the entry, and so does any log at or above the floor.
  R therefore refuses every candidate that its lost log would have refused for a committed entry.
- *Late commits.* A leader resets `Match` and fences the old R before it reports, so nothing commits on
  an old acknowledgment after the floor is known.
- *New acknowledgments* are true statements about R's present disk and term, so they count at once.
- *Two restarts.* L could report to the new R and afterwards accept a delayed message of the old C, with
  a term that neither new replica knows. So a report counts only if its sender had accepted the same
  incarnations as the receiver.
- *Restart during recovery.* Nothing about recovery is stored. The next incarnation starts over.
- *Liveness.* The owner of the highest log meets every floor. A floor can name an unsynced entry that
  its owner then loses in a crash, and two replicas with that floor would block forever. So a peer's
  restart triggers new reports, and the new floor replaces the old.

A damaged replica is an empty one that knows it. If no replica has any log and one is damaged, the shard
stays down instead of starting empty. If two have lost data we continue from the third, since it is
usually current, and retain the damaged files. That case can lose a write, and is outside the assumption.

## Evidence

Each rule was removed with `go build -overlay`, and a test failed each time:

| Removed | Failing test |
|---|---|
| Waiting for both peers | `TestStalePairWaitsForTheCurrentDisk` |
| Floor; vote restriction; campaign restriction (separately) | `TestStalePairDoesNotElectBelowTheFloor` |
| Highest term; spent vote (separately) | `TestRestartedReplicaDoesNotVoteTwiceInOneTerm` |
| Progress reset | Raft panics |
| Epoch | `TestSessionNeverReturnsToAnEarlierIncarnation` |
| Incarnation comparison | Survived at first; now `TestReportIsUnusableUntilItsSenderHasFencedTheThirdReplica` |
| Acknowledging after the sync | `TestStalePairWaitsForTheCurrentDisk` |
| Flush before truncation | `TestRestartOfAllNodesKeepsWritesOnOneCurrentDisk` |
| Copying uncommitted entries forward | `TestShardWithoutQuorumDoesNotPinTheLog` |

The tests of the term, vote and incarnation rules inspect state. They do not stage the double election.
