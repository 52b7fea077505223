# Losing a storage node under load

Measured with `bench --workload boards --scenario kill` and `pause`: 6 storage nodes, 400,000 keys, the fault in the middle third
of 12 or 15 s, on an otherwise idle 32-core VM, one run per row. "Others" are the transactions that avoid the node's shards, 44% of all.
The engine became faster between the rows, so compare ratios.

| version | fault | rate | outage | others' p99 during/before: commit, read | after the node returns |
|---|---|---|---|---|---|
| start | kill | 14,000 | 0.66 s | 1.38, 2.66 | 34,459 failures; node at 1.8 GB |
| start | pause | 14,000 | 0.90 s | 2.69, 4.56 | 39,336 failures; node at 2.4 GB |
| changes 1 to 3 | kill | 16,000 | 0.92 s | 1.83, 2.45 | no failure |
| changes 1 to 3 | pause | 16,000 | 0.75 s | 1.71, 1.80 | no failure |
| and change 4 | kill | 26,000 | 0.03 s | 1.06, 1.16 | no failure; commit p99 59 ms (23 before) |
| and change 4 | pause | 26,000 | 0.89 s | 1.17, 1.20 | no failure; commit p99 50 ms (24 before) |

## 1. The return of the node was worse than its loss

For about 5 s after the node came back, most shards stopped, also those with no replica on it. Earlier fault runs had too little
load to show it.

Raft answers each heartbeat response of a follower in the probe state with an append of up to 1 MiB. That assumes a few
heartbeats a second, but every round of reads sends one. A paused follower answers thousands at once. The profile showed the Raft
loop encoding frames, with 600 MB allocated for them on one node.

- Wrong guess: a follower is probed only after it has rejected an append. Limiting that case reduced the peak from 2.4 to 1.1 GB
  and left the stall. A leader that was elected during the pause probes from the start.
- Wrong guess: the rest was the cost of reading old entries from disk, one system call each, on the Raft loop. Limiting a replica to
  64 entries per iteration did not end the stall. The limit stayed, because that read is otherwise 4 MiB per shard in one
  iteration; its gain was not measured alone.
- Fix: a leader uses one heartbeat response per tick from a follower that has not accepted an append in this term.
  `TestHeartbeatResponsesOfALaggingFollowerCauseFewAppends` counts 2,001 appends without it, against a bound of 13.

## 2. Retract as soon as the shard has no leader

An attempt whose status shard is dead blocks readers of its other keys until it is retracted. That took a timeout and an unanswered probe,
200 ms, in which most hot keys collect such a version. Three NOT_OWNER replies to one request now mark the shard down, and the
first retraction waits 25 ms plus the time to transfer the values.

## 3. Replay the backlog slowly

The calls that waited for the outage all resumed at once, and delayed the others. They now resume at random times within three times
the outage, or sooner if there are few, and within half of their remaining time. Requests of attempts that hold versions go first.
The price is paid by the affected transactions: their p99 was 1.0 s after an outage of 0.89 s, and 2.5 s on saturated cores.

`MaxInFlight` rose from 16,384 to 65,536. Half of it may wait for down shards, and one client at 30,000 calls/s would exceed 8,192
in half a second. Admission (`overload.md`) now protects the cluster, so this bound only limits memory.

Changes 1 to 3 were measured together on the idle VM.

## 4. Elect on connection loss

The remaining delay came from versions whose Commit was in flight: only the new leader can tell their outcome. When a process dies, its
peers see the connection close at once, so waiting 0.5 to 1 s for the election timeout is needless. A follower now forgets such a leader,
which lets it grant pre-votes, and the two followers campaign on alternate ticks. One follower's broken connection changes nothing,
because the other still refuses. A pause, a power loss or a partition closes no connection and still needs the timeout.

A shorter election timeout would help those too. It was not tried: it would turn scheduling delays on a busy machine into elections.

At this point the p99 of the phase after the return was still 2.1 to 2.6 times normal. I blamed the return of the leaderships, wrongly: see section 6.

## 5. The replay was faster than intended

With a faster engine, a pause at 42,000/s raised the others' p99 by 2.3 to 7 times in phases of 5 s. Samples of latency and CPU time every 200 ms
showed two separate effects in five of six runs; the sixth was overloaded throughout.

| Time after the pause | Effect | Cause |
|---|---|---|
| Until the election, 0.8 s | p99 of 0.2 to 0.9 s, p50 unchanged | A few hot keys have a version whose Commit was in flight. Only the new leader knows its outcome. |
| 1.0 to 1.6 s | p50 up to 76 ms, p99 up to 190 ms | 13,000 to 17,000 waiting calls resumed within 0.9 s, and not within the intended 2.3 s |

The exception for small backlogs multiplied the waiting requests by the mean latency. But it counted those of one stripe, a 64th of
the total. It now allows 50 ms per request. Old and new alternated on an otherwise idle 32-core VM
(`bench --workload boards --keys 400000 --scenario pause --rate 42000 --duration 30s`):

| | Commit p99, during/before | Read p99 | Success | Worst p50 of 200 ms |
|---|---|---|---|---|
| old | 21.2, 1.75, 1.58 | 34.7, 2.16, 1.90 | 91.2%, 100%, 100% | 582, 15, 15 ms |
| new | 1.98, 1.64, 1.70 | 2.63, 2.08, 2.04 | 100% | 20, 27, 16 ms |

So the typical run is no better, and the gain is in the worst: the old replay overloaded the cluster in 2 of 9 runs, the new one in none of 3.
That is weak evidence, since both of those runs were the first on their VM. What remained was a spike every 0.8 s, at each garbage collection of the load generator, which kept the stacks of all
workers that the outage had added. It now ends idle workers beyond 2,048, as a server ends the goroutine of a request.

The first effect stays. It lasts as long as the election timeout, and nobody may answer for the status key before that.

## 6. The catch-up ran at ten times the write rate

For 10 s after a return, the commit p99 was 1.7 to 3.6 times normal, and the node's memory doubled. A temporary build sampled each node every 100 ms, and the
latencies every 500 ms, at 42,000/s on an otherwise idle 32-core VM. One run after a kill, with the others' commit latency:

| Seconds after the return | p50, p99, ms | Log of the node, MB/s | Its cores | Its slowest sync, ms | Busiest other Raft loop | Shards that it leads |
|---|---|---|---|---|---|---|
| Before the fault | 13, 24 | 41 | 2.3 | 3 | 36% | 5 |
| 0 to 0.5 | 15, 65 | 7 | 1.5 | 5 | 42% | 0 |
| 0.5 to 1 | 31, 104 | 386 | 7.5 | 128 | 63% | 0 |
| 1 to 1.5 | 30, 67 | 449 | 4.9 | 100 | 61% | 0 |
| 2 to 2.5 | 13, 23 | 42 | 1.0 | 4 | 41% | 0 |
| 3 to 3.5 | 14, 32 | 40 | 1.0 | 4 | 42% | 5 |
| 4 to 4.5 | 13, 69 | 41 | 3.3 | 2 | 37% | 7 |

The delay coincides with the log's backlog, which two leaders read from disk on their Raft loops and sent as fast as the node took it. Their own syncs slowed
from 3 to 11-22 ms, since all nodes share one disk here. No snapshot was involved. The other suspects were not the cause:

- *The node's replay of its own log* takes 5 cores for half a second. With the backlog limited, the p99 in that half second was 29 and 34 ms.
- *Cold caches, or leadership before the catch-up.* Leadership returned a second after the catch-up, and the half second after it was normal.
- *All shards return at once.* The p99 of the affected transactions is 80 to 140 ms in that half second, and the others' 28 to 57 ms. Returning one shard per
  0.5 s spread this over six intervals of 37 to 59 ms, and left the others' ratio at 2.28 against 2.31. Not kept.

Prototypes gave each shard a multiple of its own appends, plus one read per tick. One run each:

| Limit | Fault | Log of the node, MB/s | Catch-up, s | Others' commit p99, after/before | Largest node afterwards, MiB |
|---|---|---|---|---|---|
| None | kill; pause | 450; 440 | 2; 1.5 | 2.31; 2.01 | 1,523; 1,487 |
| 1 times | kill; pause | 73 | Over 10 | 1.07; 1.14 | 1,071; 1,063 |
| 3 times | kill | 154 | 4.5 | 1.02 | 1,084 |

The chosen limit gives about the last rate: twice a shard's appends, plus 32 MiB/s per sending node. A fixed rate would never catch up with a shard that writes faster.
A share per node, unlike a read per tick, does not depend on the number of shards or the size of their entries. Unused credit decays instead of having a
bound, because with a bound below one entry the follower would only keep pace. There is no limit on a nearly idle node, or while no other follower is current.

| Kill, alternating, with change 7 | Others' commit p99, after/before | All commits during the catch-up | Catch-up, s | Largest node, MiB (835 before) |
|---|---|---|---|---|
| Unlimited | 2.10, 2.14, 2.20 | 2.73, 3.17, 2.99 | 2.0, 1.8, 1.8 | 1,830, 2,024, 1,925 |
| Limited | 1.10, 1.12, 1.00 | 1.22, 1.28, 1.15 | 4.4, 4.9, 4.5 | 1,024, 1,052, 1,041 |

The price is that the shards have two current replicas for 2.7 s longer. The third limited run had 2% steal time, and a p99 of 46 ms before the fault.

## 7. The node came back with too many leaders

In the same traces it ended with 7 of its group's 15 leaders, in 3 of the 3 unlimited runs, at 3.2 cores against 2.2. It reports no load until it has measured its own
shards, so each peer also gave it a foreign one, and then refused it back for the 2 minutes of its hold-down. A node now receives foreign leaders only after it has accepted
leaders for 3 s. It ended with 5 in all six traces of section 8. The one limited prototype run that finished its catch-up also ended with 5, so those six do not isolate this change.

## 8. The rate of a rebuild

`bench --scenario wipe` at 42,000/s with 1.2 million keys, alternating. The node receives 15 snapshots, up to eight at a time. Ratios are of all transactions from
its start until every replica is current, against the unaffected ones before the fault.

| `--rebuild-mib-per-second` | Seconds | Commit p99 | Read p99 |
|---|---|---|---|
| 256 | 2.0, 2.0, 2.0 | 1.55, 1.24, 2.07 | 1.46, 1.28, 1.52 |
| 128 | 3.3, 3.5, 3.3 | 1.00, 1.40, 1.28 | 0.98, 1.44, 1.48 |
| 128, two snapshots per sender instead of four; one later run | 3.5 | 1.13 | 1.10 |

One run in three passed twice the normal p99, so the default is now 128. That alone would have taken a replica of 10.8 GB to 11 of the 14 minutes after which its
snapshot starts again. Two snapshots per sender restore the 6 minutes. Rebuilds of minutes, and rebuilds on small machines, are not measured.

## 9. Open: a backlog after a pause

On 01769ed, `jubilee bench --progress --coordinators 0 --keys 400000 --warmup 3s --duration 18s --workload boards --scenario pause --rate 42000` ran twice on 30 cores of a shared machine.
After the outage the cluster completed only 36,000 to 48,000 transactions/s, so the backlog lasted three more seconds. The clients refused 11,500 and 19,000 calls, and the commit p99 of
transactions on other shards was 12 and 11 times normal. On an idle VM the worst ratio without steal time was [3.9](results-e4c8eb3.md#loss-and-return-of-a-node).

Five nodes may have too little spare capacity on that machine, or the [credits per node](node-admission.md) may hold the new leaders below theirs. Neither guess is tested.

## 10. The slowest shard decided the length of a pause

On 92828db, at 42,000/s with 400,000 keys and phases of 10 s, a kill raised the others' commit p99 by 1.12, 1.02 and 1.05 times. A pause raised it by 3.54, 1.83 and 1.32 times,
with outages of 0.72, 0.89 and 0.71 s. The first of those runs was refusing calls before the fault.

The others wait for the first effect of section 5, so the share of delayed calls follows the outage. Raft draws each follower's timeout from 0.5 to 1 s, and a node has five shards,
so the last election came near the upper end. A follower now treats 0.5 s of silence as a lost connection, and the two campaign in the fixed order of section 4.

| Pause, alternating, on a 32-core VM with steal time | Outage, s | Others' commit p99, during/before | The same in ms |
|---|---|---|---|
| Random timeout (41a09c1) | 1.00, 0.86, 1.00 | 1.95, 1.21, 0.91 | 508/261, 51/42, 61/66 |
| Fixed order | 0.61, 0.62, 0.55 | 0.76, 1.06, 1.04 | 57/75, 43/41, 47/45 |

The outage is the reliable column: steal time raised the p99 before the fault in three runs. The shortest timeout is unchanged, but a stall of 0.6 to 1 s now always costs an election, where
it did so by chance. Its effect on a saturated cluster was not measured.

The p99 of *all* calls had seemed to stay raised while a node is down. It does for 2 to 3 s after a pause, because the clients replay their waiting calls at a limited rate (section 5). It is
normal afterwards. With three nodes at 15,000/s, a kill raised the others' commit p99 by 1.11, 1.52 and 1.47 times, and a typical second by 10 to 15%. The two remaining nodes each lead half as many shards more,
and every commit needs both. I did not separate those causes.
