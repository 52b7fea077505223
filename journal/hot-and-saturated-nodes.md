# Relieving a hot or saturated node within two seconds

## Problem

[On 400 machines](400-nodes-with-1000-clients.md), the nodes of the hottest keys took 12,000 to 18,000 requests/s against a normal 4,600, and saturated within 3 s. They still led five shards each.
That run kept no record of the balancer's inputs, so these causes come from the code of [the balancer](leader-balancing.md):

| Cause | Effect there | Replacement |
|---|---|---|
| A rate was a mean over 4 s, and each rise of 15% in one sample forbade moves for 3 s. | No move in the first 4 to 5 s | The estimate is at least the lower of the last two samples. |
| A busy node moved one shard, waited for its announcement, and then for 3 s. | 16 s or more for four shards | One step moves all shards that add at most 40% to each recipient. |
| No move by load for 11 s after a failover, and for a minute after a peer was ineligible. | A hot survivor kept half of a lost node's shards | A cumulative sum of the excess over the peers replaces the first rule, and a hot node is exempt from the second. |
| Samples and the announcement counted ticks, and a loop takes at most one per cycle. | With cycles of 150 ms, each wait took three times as long | They count elapsed time. |
| A round trip counted as at most 250 ms, and a slow node needs about 2.6 times a peer's delay. | Beside peers with 100 ms, no node could be slow | The cap is 1 s. |
| A hot node reported itself slow to relay origins only once its delay was high. | It stayed a relay | It does so once it is hot. |

The sum adds the ratio of the node's latest rate to that of its least busy peer, less 1.33, in each sample of 250 ms. At 4 the node is busy. That takes three samples at a ratio of 2.7 or more, and 6 s at 1.5.
So one rule serves a new hot key, and ignores a burst of 0.5 s, the backlog of a failover, and a load that rises on all nodes. The model in `loadpolicy_test.go` has each case, now with 20% of noise per sample instead of 4%.

**Wrong guess.** At first the sum restarted only in the sample of a move. A recovered node then received one shard too many by load, between two returns, and gave it back. It now stays zero while a recipient measures a step.

Two hot shards of one node separate by the same rule. The sequencer and the aggregators need none of their own, since their requests count toward their shard's rate.
A hot shard leaves a slow machine only if its delay is about 16 times a peer's, which the old cap never permitted. A lower factor was not tried: delay cannot tell a slow machine from a key that saturates any.

## On 42 machines

The first version ran once, beside the unchanged build, with 1,005 new clients and four keys at their full rates. **It did not prevent the collapse:** 47% of the calls failed, against 40%.
One hot node kept only its hot shard from the third second on, and its agent alone still used a whole core. So [the agent's work](400-nodes-with-1000-clients.md#how-the-overload-begins) is the cause, and leaders only add to it. The logs showed these defects:

| Defect | Change |
|---|---|
| A node with two busy shards moved the hotter one, to a peer whose report was from before the load. That peer then led six shards. | A hot node keeps its busiest shard. |
| Two nodes of one group had a hot shard each. "Hot" meant far above *every* peer, so neither was, and they moved their shards after 4 and 4.5 s. | A busy node is hot if one shard has a third of its rate. |
| In a later run with a zone's power loss, three ordinary nodes moved a shard within 2 s, on rates that included the backlog. | Without a hot shard, the sum stays zero for 4 s after a node has gained a shard. |
| A node with a delay of 11 ms moved four shards to a hot node with 2 ms, which passed them on. | A hot recipient counts as 50 ms slower. |
| Just after a restart, a starved node led ten shards and queued for 0.3 to 0.5 s. It moved one after 4 s, while a peer that had just caught up led none. | From 150 ms of reported queueing, a busy node waits neither for those 4 s nor for the spaced steps. Tested only as a unit. |

The round trips of hot nodes exceeded the least by only 20 to 50 ms while their shards reported 400 to 600 ms: a long agent runs beside the loop. So the rate, not the delay, must trigger these moves.

## Elections

An election advances all clocks by up to a second, and an announced handover does not. Yet a leader was replaced after 0.5 s of silence, also if it was merely saturated, and stepped down if its quorum was.
The timeout now grows by 8 times the delay of a loaded link beyond 50 ms, up to 1.5 s. It takes the lower of two samples, so a single pause changes nothing. A healthy node that loses power is still replaced after 0.5 s, and a killed one at once.

Only progress depends on it. A follower omits ticks of Raft, which is a slow clock. A leader repeats a heartbeat response without a context, which commits nothing and confirms no read.

## Stopping a zone

- **SIGTERM did not announce its handovers,** so the restart of a zone advanced the clocks like 667 elections, and its relays ended with their requests.
  A node under load now reports itself slow, announces them, and redirects for 1 s. A node of 0.4.0 cannot.
- **`wait-stoppable` required all shards to serve in one query.** While a zone takes back its leaders, 133 senders start a handover of about 200 ms every 10 s each, so two or three are always in progress.
  It now queries the nodes of the failing shards again, up to four times.

## One lookup per client and new leader

A client [verifies that a new leader continues the log that it knows](../docs/internals/rollback-detection.md#replies-of-stale-replicas). It dropped that leader's first reply, asked for the earlier leaders, which is a Scan with a read round,
and then retransmitted. With 1,000 clients, that is 1,000 lookups per handover and 667,000 per zone, and two more round trips for each call that meets one. Before `upgrade finalize`, each client also dials the leader for it.

A new leader now reads the record of the previous term while it stores its own, and its replies state that term and its leader for a minute. A client accepts a reply without a lookup only if those are the term and leader that it knows,
and the new term starts after its known commit.

**Safety.** The lookup would return the same two records: no term lies between them in the leader's log. The three conditions are those under which `Leader.Contradicts` is false for both, and each has a mutation `successor.*`.
In every other case the client asks as before. Clients of 0.4.0 ignore the fields, and nodes of 0.4.0 send none, so the first zone of an upgrade still costs each client a connection to each other node.

## A zone on 42 machines

A build with both changes and an early throttle ran `boards` at 31,500/s from 1,005 clients, with four keys at their full rates. It is one run.

- **A power loss.** All shards served again within 2 s, and the rate was a quarter for one second and three quarters for three more. 1.9% of the calls of 65 s failed, nearly all by that throttle's refusals. The p99 was above twice the normal one until 7 s after the loss.
- **With the final throttle,** 3900f7db failed 10 of 2 million calls in the same faults. The p99 was still 1.2 to 3.3 s for 6 s after the loss, and up to 3.8 s for 12 s of the return.
  A lock on a hot key explains the first half. In the second, a hot shard returned to its preferred replica, which then had 10,500 pending requests. A hot shard now stays until its rate falls; that has run only in the model.
- **The first run's return** after 30 s failed 26 calls, but had a p99 of 2.6 to 4.1 s for 5 s. I suspected the catch-up. The counters show instead that a condition or a closure held one hot key for 2 s, which also happened 20 s later without a fault.

## The upgrade from 0.4.0

| Zones restarted together, `wait-stoppable` before each; one run each | Longest `wait-stoppable` | Failed |
|---|---|---|
| 30 processes, 100 clients, 450/s, a core per zone and one for the clients; before the predecessor in replies | 1 s | 218 of 22,292 |
| The same with 1b6538a3, which also has later changes of the relays | 1 s | 12 of 22,499 |
| 60 processes, 200/s | 2 s | 72%; the calls never recovered |
| 42 machines, 1,005 clients, 10,400/s with hot keys | 1 s | 5.8% |

**The target of 0.01% is missed.** On the machines, the nodes of 0.4.0 were overloaded by the hot keys before the first restart, and no call failed once all ran the new release.
On 60 processes the 100 clients shared one core, and dialled each old leader for its lookup. That core stayed saturated, handshakes timed out and were repeated, and no call completed until the load stopped. Nothing bounds a process's concurrent handshakes.
Restarting one node at a time saturated that core too, and failed 38% and 6% in two runs. Handshakes were a tenth of its profile then, so that setup has too little slack to judge the procedure.

## The cost of a hot shard in Raft

A temporary build counted the proposals of three one-core nodes with 15 shards at 3,000 commits/s on one key. Each row is 3 s of one run. In the second rows, `set-faults` delayed each message by up to 30 ms, and calls were refused.

| Shard, per second | Requests | Entries | Store writes | Values, KB | Log, KB | Largest record, KB |
|---|---|---|---|---|---|---|
| An ordinary one | 876 | 250 | 2,156 | 1,399 | 755 | 4 |
| `hot-put` | 6,267 | 402 | 6,971 | 4,174 | 1,758 | 28 |
| With delays | 5,618 | 330 | 6,179 | 4,210 | 1,567 | 253 |
| `hot-list` | 5,362 | 385 | 4,478 | 2,199 | 963 | 36 |
| With delays | 4,869 | 320 | 3,313 | 1,295 | 451 | 35 |

So a hot shard costs its followers as much as two ordinary ones, or about 0.6 KB per commit, and many pending versions do not raise that: the agent writes less often, and the log has deltas.
Proposing and applying took under 3% of the leader's core. Nothing was changed.
