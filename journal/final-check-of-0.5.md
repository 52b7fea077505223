# The final check of 0.5.0

A model that wrote none of the product's code ran this on **b4e80758**, on 20 cores of a shared VM. The load average reached 380 in the first 20 minutes, and was 13 to 80 afterwards.
It found no loss and no wrong answer in 2.16 million checked calls. Each run ran once unless stated. [The reviews](review-of-hot-keys-and-relays.md) of the last changes have their own entry.

## Findings

| Finding | State |
|---|---|
| With `--assume-no-disk-rollback`, [a voter that misses a new trusted position](bug-absent-voter-misses-trusted-position.md) waits for all others after a restart. | Open, with a test |
| After a node had been down for 10.4 s, 2 of 15 shards had not yet demoted it. They waited for it when the other two restarted. | Seen once, on the overloaded host. The timeout counts ticks, and the other shards needed 7.4 to 7.8 s for its 6 s. A handover probably added the rest. |
| When all syncs slow from 1 to 50 ms at 6,500/s, 18.0 and 8.8% of the calls are refused from 20 to 45 s later. A cluster that starts so slow fails at most 0.1%, with a commit p99 of 2 to 4 s. | Open. b4a4112a refused 7.4%. At 4,000/s none failed. |

## History check

`audit` stands for `go run ./internal/verify/audit --duration 150s --bulk-percent 2`, or 1 with outside stores, zones or the busy build. Every audit includes watches. `bench` stands for `jubilee bench --workload boards --keys 20000 --faults all --duration 100s`.
"Low thresholds" are `relay_min_nodes: 1, relay_start_rate: 1`, with cells of two or three nodes. Counts include failed calls, and those of the bench are transactions.

| Command | Seed | Checked |
|---|---|---|
| `audit --feed` | 1001 | 46,385, then it stopped at the second finding. 136,044 in a repetition. |
| `audit --faults old-copy,long-outage`, the faults before that finding | 1201 | 105,819 |
| `audit --faults kill,kill-two,kill-all,pause,wipe,old-copy,old-majority,corrupt,partition,messages` | 1006 | 52,287 |
| `audit --feed --replica-count 5 --storage-nodes 6` | 1003 | 30,983 |
| `audit --feed --overlap --snapshots --rotate --storage-nodes 6` | 1107 | 47,315 |
| `audit --feed --storage-nodes 9`, low thresholds, ten kinds of faults | 1106 | 56,162 |
| `audit --feed --snapshots --store`, on PostgreSQL 18. The server was killed 3 times and paused 5 times, beside 37 faults of agents and coordinators. | 1004 | 69,818 |
| The same on three members of etcd: 1, 7 and 38 | 1005 | 57,310 |
| `bench --rate 1000` | 1008 | 86,637 |
| `bench --rate 1000 --hot-key-factor 9.5 --clients 60 --storage-nodes 9`, low thresholds | 1112 | 83,237 |
| `bench --workload contractor --keys 2000 --rate 40 --keys-per-transaction 1` | 1114 | 4,464 |
| Busy build: `audit --feed --snapshots` | 1102 | 12,754 |
| Busy build: `bench --keys 5000 --rate 1500 --hot-key-factor 9.5 --ids random` | 1113 | 111,096 |

The *busy build* forces the mechanisms of a large cluster on a small one. It has `MinIndexedVersions` 3, `DemandPerTicket` 1 and `MaxDelayPercent` 100,000, and paces the packets of a two-core process at any load.

### Zones

A script put each of three zones in a network namespace, and ran the audit or the bench with `--config` for 120 to 225 s. It drew one fault at a time, and then waited until all replicas voted:

- A zone is killed, terminated or paused. It returns with current, old or empty disks, with or without its runtime directories.
- Random nodes of all zones are killed or paused. All nodes reboot, or restart with one empty zone.
- Firewall rules cut a zone off from everything, from the nodes, from one zone or from the clients, or drop 3 to 30% of its packets.
- A second zone restarts while one has been down for 12 s. A lagging zone and a restored one start before the current one. The leaders move out of a zone or into it.

| Cluster | Load | Seed | Faults | Checked |
|---|---|---|---|---|
| **66 nodes**, 132 shards; 305,875 relayed requests | Audit with a feed, `relay_start_rate: 1` | 1101 | 14 | 65,685 |
| The same; 206,787 | 200 clients, hot keys, 300/s | 1104 | 12 | 36,569 |
| 66 nodes, 66 shards of five replicas; 118,784 | 100 clients, 300/s | 1108 | 15 | 61,752 |
| 6 nodes | Audit with a feed | 1115 | 14 | 278,698 |
| 6 nodes, five replicas | The same | 1007 | 13 | 99,911 |
| 6 nodes, mixed releases | Audit, with a coordinator of each release | 1002 | 21 | 100,761 |
| 12 nodes, mixed releases, low thresholds | 40 clients | 1109 | 16 | 83,040 |
| The same | 40 clients of 0.4.0 | 1110 | 9 | 52,135 |
| 9 nodes, busy build, low thresholds | Audit with a feed | 1111 | 12 | 62,894 |
| 9 nodes, busy build; N8 ran 1,244 times | `hot-list --ids random`, 1,500/s | 1103 | 13 | 165,250 |
| The same; 686 | Hot keys, `--ids random`, 2,000/s | 1105 | 11 | 189,357 |
| The same with 180 shards | `hot-list --ids random`, 40 clients | 1202 | 13 | 89,912 |
| 9 nodes, `-race`, low thresholds; no race | 40 clients, 200/s | 1301 | 7 | 24,384 |

In a mixed cluster, 8b23ec4e created the data, and each restart drew its release. After the finalization, one zone returned with disks from before it, first on 0.4.0.
The relayed requests are coverage counts of the processes that ended in order. The runs with seeds from 1101 on kept their data in tmpfs.

In a rehearsal, the script killed a zone 2 s after another had been cut off for 6 s, and all shards waited. That is [a known issue](bug-two-intact-replicas-wait.md).
`status` had shown three voters just before the demotion, so the script now runs `node wait-stoppable` before a long outage.

**The check can fail:** `audit --faults restore-all` had 438 violations in 12,807 calls.

## Simulations of the store

| Command, after `go test -tags integration ./internal/storage` | Result |
|---|---|
| `-run '^TestSimulation' -simulation-first-seed 4600000 -simulation-seeds 300` | 2,050 runs passed. One missed its time limit, which is the first finding. |
| `-run '^TestRandom' -first-seed 4600000 -seeds 20`, and from 4610000 | All passed. |

## Reproductions of earlier bugs

These scripts are outside the repository, and run real processes.

| Scripts | Result |
|---|---|
| 135 for the bugs of 0.3.0 | 131 passed at once. Two failed beside the other load, and one could not connect; those three passed when repeated on quieter cores. One needed a later cut, and then passed twice. |
| Of those, 30% packet loss on one node | 20 consecutive runs passed, with no failed call. |
| 5 of the review of public use | All passed. |
| Packet loss in one zone; the loss of a zone of unequal size | Both passed. The loss raised the commit p99 from 30 to 52 ms. |
| A power loss with one lost node; a zone that returns after a second failure | Both pass with `--assume-no-disk-rollback`. By default 15 of 30 shards wait, which is [a known issue](bug-two-intact-replicas-wait.md). |
| Syncs that slow down | **Failed** at its own rate; see the third finding. |

The two that failed under load were `blocked-key-exhausts-slots`, whose coordinator lacked CPU time, and `locks-held-for-cut-shard`, whose lock queue overflowed. The second did so in an earlier loaded run too.

Copies of these scripts were adapted. No limit was changed.

| Scripts | Change | Reason |
|---|---|---|
| 9 with `accept-loss` or `bootstrap` | `--discard-writes`. One also runs `accept-loss --store` instead of restarting its agents. | The commands now refuse otherwise. |
| 7 with `import` | `--source=other` | The same. `import-accepts-invalid-lines` would pass by that refusal alone. |
| Those of replication and of zones | Runtime directories in tmpfs | Sync records on a disk no longer count. |
| 2 of the example board | The new text of an unknown outcome, and a later cut | The example now makes further calls before that commit. |
| 2 that delay `fdatasync` | `io_uring_setup` and `io_setup` fail. | The delay misses asynchronous log writes. So these test the synchronous fallback. |

## After the last change

Only 0d05bf43, which [delays a quiescent follower's campaign](quiescent-shards.md), changed the product after b4e80758. These ran on 7428084c, for two thirds of the durations above. None had a violation.

| Run | Result |
|---|---|
| `audit --feed`, seed 2001; with five replicas, 2002 | 37,450 and 60,769 calls |
| Zones: mixed releases, 2003; 66 nodes with 200 clients, 2101 | 132,331 and 39,524 |
| `bench`, 2103; `contractor`, 2102 | 44,565 and 2,788 |
| The store's simulations, 160 seeds from 4700000; its random faults, 10 seeds | All passed, with 1,092 simulated runs |
| 30% packet loss on one node | 5 of 5 passed |

## Not checked

- More than 66 nodes, and more than 200 clients. Nothing recorded whether a checked run activated [the throttle](node-throttle.md).
- Power losses that discard unsynced writes, continuous backups, references, key scans and service credentials. [The previous check](review-of-backups-and-references.md) ran those on c98cda03 or earlier.
- A failover of PostgreSQL under the audit. Only the two scripts of a switchover ran.
- Wrong clocks on real processes, and real snapshots of memory.
