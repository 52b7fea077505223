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

## Not solved

Moving the leaderships back raises the p99 of that 5 s phase by a factor of 2.1 to 2.6. Nothing fails or accumulates.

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
