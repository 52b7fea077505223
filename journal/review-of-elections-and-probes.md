# Review of the elections between slow survivors, of probes and of large lock waiters

A model reviewed commits d920d7e7 and be71f2b7 ([elections and probes](bug-zone-loss-leaves-pair-without-leader.md)) and d3ee921d ([lock waiters](bug-lock-waiters-hold-large-commit-budget.md)), and tested them on node processes of a busy host.
It found no wrong answer, and two delays.

## Safety

| Rule | Verdict |
|---|---|
| Reads | A read needs a later commit, or a quorum's echo of its round. A repeated response goes directly to Raft, and never sets `confirmedRound`. |
| Writes | A heartbeat response advances no match index. |
| Demotions, handovers and quiescence | They use `receiveTick` and `quiescentTick`, which only real messages set. |
| Forgetting a leader, late grants and yielding | They change only the timing of campaigns, and who grants a pre-vote. |
| Lock waits | Each share sends at most one event, before the event that ends its operation. A second release has no effect. |

## Delays

- [A deposed leader holds its clients](bug-deposed-leader-holds-clients.md) for 4.5 s. If the leader still sends but receives nothing, the election itself waits: 4.5 s, against 1.6 s with 0.5.0.
- A small client can need several probe intervals after an outage, because each copy advances its route by one replica, and a node that is still cut off answers NOT_OWNER without a hint.

A majority was paused or cut off from the other nodes for 4 s, and then one node returned. These are the longest times until each of six clients had read each of ten shards, in three rounds each.

| Replicas | Paused: earlier clients; new ones | Cut off: earlier clients; new ones |
|---|---|---|
| 3 | 1.3 s; 1.5 s | 1.5 s; 3.5 s |
| 5 | 1.2 s; 2.3 s | 1.7 s; 4.0 s |

## Runs

| Run | Result |
|---|---|
| Three and five replicas, also beside one or two nodes of 0.5.0. 109 kills, pauses, delays and full, partial, staggered or one-way cuts, some on idle shards | 154,111 increments of ten counters, and 213,608 reads. None was below an acknowledged or earlier value, or above the possible one. All shards served after each fault. |
| Failover with three replicas, at least three times each | A kill took 0.1 to 0.6 s, and a pause 0.7 to 1.0 s. 0.5.0 took 0.2 to 0.5 s, and 0.8 to 1.0 s. |
| 300 callers put 1 MB in a key that closures lock for 2 s, with nodes of 512 MiB | Two simultaneous pairs of runs had 652 puts and peaks of 418 and 508 MiB. With the earlier client, they had 429 puts, and 507 and 515 MiB. |

Not tested: `leaders.singleLink`, saturated links, old disks, the coordinator's lock waits, and the 0.5.0 client. The mutations were not run again, and none covers `maxYieldTicks`, the term in `forgetCampaigningLeader`, or `ReleaseWithoutSample`.
