# Quiescent shards

## Problem

Three empty nodes with 1,000 shards each used 13 to 18% of a core, and 27% on a loaded host. The target is 5%. Heartbeats already shared frames, and an idle node already took its ticks in groups.
The profile had no peak: ticks were 39%, and heartbeats with their `Ready` 30%. Each replica was visited about 20 times per second, and each visit missed the processor's caches.
So no cheaper tick could give a factor of four. The visits had to go.

## Design

A replica without work takes no ticks. While any does, its node sends each of its peers a frame per heartbeat interval, and that frame stands for the heartbeats.

| Step | Rule |
|---|---|
| Proposal | A leader sets `is_quiescent` in its heartbeats if it has no request, its configuration is stable, and every follower has all entries. The flag needs cluster version 5. |
| Acceptance | A follower that has applied its whole log, and does not want to lead, answers with the flag. |
| Suspension | At its next tick, a replica stops its ticks if the last message of its leader, or of every follower, had the flag. |
| Resumption | A request, a Raft message, a placement table, a [known commit](../docs/internals/rollback-detection.md), or any other event that marks it dirty |
| Silence | 7 ticks without a frame resume the replicas that depend on that peer. They count its last frame as its last message, so a follower campaigns at the same tick as before. |
| Revocation | A follower that has work, and a leader that steps down, tell their suspended peers with a heartbeat response. |
| Bound | A leader resumes after 5 s anyway, and its followers 0.5 s later. That covers a lost revocation, and whatever else only a tick would notice. |

### Safety argument

Raft assumes nothing about the rate of ticks or the arrival of heartbeats, and there are no leases. Every read still needs its own round, and every write its quorum. A heartbeat response
without a context confirms no read. The one check of a tick that concerns answers is that a leader steps down if it lacks a known commit. The table of those commits therefore marks
each changed shard, and the replica takes the next tick (mutation `quiescence.knownCommit`). The frame numbers between two followers keep advancing, since the frames go to all peers.

Three more clauses affect only progress: `quiescence.keepAlive`, `quiescence.silence` and `quiescence.stepDown`.

## Measurements

Three nodes on four cores of a host with a load of 25 to 55, one run of 6 to 10 s each. The host's load inflates all of them.

| Build | Share of a core |
|---|---|
| Before | 27.2% |
| Quiescent 6 ticks after the last request | 13.6% |
| After 2 ticks, and a tick resizes at most 32 tables on average | 8.5% |

Later, with the default `GOMAXPROCS`, one run gave 6.9%. Two clusters with a coordinator, side by side on the same cores for 30 s, gave 11% against 16% for 8b23ec4e. On an idle 32-core VM, from 5 to 9 s after the start, three runs gave 20 to 22% against 25 to 33%. I did not check whether those clusters had settled. The target was missed until [the agents became idle too](#idle-agents).

I had expected idle shards to stay suspended. But each agent writes its shard record every 2 s, so 1,000 shards commit 500 entries per second. Those are most of what remains, and they
belong to the garbage collection of the protocol.

## Cost

A leader that is cut off steps down up to 7 ticks later. It serves nothing meanwhile. If a leader steps down and its revocation is lost, its followers learn of it from its campaign, or after 5.5 s.
A shard with more than ten requests per second is rarely suspended, so a loaded cluster gains nothing.

## A silence of 7 ticks was an election timeout

`TestLeadersLeaveANodeWithLossyLinksOnlyIfOthersAreBetter` saw an election in 14 of 2,800 runs. A follower resumes after 7 silent ticks, and then counted only Raft messages.
But its leader sends empty frames until the revocation has arrived, and a second stall delayed that beyond the remaining 3 ticks. The first frame after the silence now counts as a heartbeat, and 1,760 runs had no election.
It only delays a campaign, once per suspension, so safety does not depend on it. A lost revocation can still cause an election.

## Idle agents

The rest was not Raft. A node with 1,000 idle shards still ran 178 cycles and 24 syncs per second, and each wake-up of a process costs about 25 polls of the runtime's monitor thread. A log of the writes showed three sources.

| Source | Change |
|---|---|
| Each agent stored its shard record every 2 s. | An idle one does so once per `MaxSkippedCollections` + 1 periods. That is one more per 32 agents of the host, up to every 20 s, so a node with five shards is unchanged. |
| Each coordinator probes a shard per second. That counted as a request, so the shard raised its ceiling three times per second for 10 s. | A status query without a timestamp needs no ceiling, and no longer counts. |
| The scans of the intent records were spread over time. | On such a host, they start with a collection. |

A shard is idle after 8 s without a request, if it has no active key, pin, feed, retained outcome or status record to delete. No rule depends on the period of G5 or G7: a skipped collection leaves
resolvedTs and idHorizon lower, which only delays deletions, by up to 20 s. A request for an ID near the horizon raises that itself.

Three nodes and a coordinator on four cores of a busy host, for 30 s:

| Build | Share of a core |
|---|---|
| Before; with only the first change. Both ran under a profiler, one after the other. | 13.2%; 9.6% |
| Before; with all three, side by side | 10.5%; **3.6%** |
