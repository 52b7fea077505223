# Fault tests on separate machines

Tests on one machine cannot cut power, lose packets or give nodes different clocks. These runs did. No run had a
violation or lost an acknowledged write, but the first ones did not recover: see [bugs-machines.md](bugs-machines.md).

## Setup

Each cluster was 12 two-core VMs for storage (8 GiB of memory, 8 GiB of disk), two for coordinators, and a four-core VM
for the load. `jubilee init` made 60 shards in four groups of three nodes, and each VM got only its own credentials.
Faults were injected from outside. A power loss kills the process without closing its connections, and drops unsynced
writes. The only operator action was to start a stopped process. Two checked loads ran at once:

```sh
jubilee bench --config cluster.yaml --workload boards --keys 200000 --rate 2000 --progress --duration 10m
jubilee bench --config cluster.yaml --workload boards --keys 100000 --rate 1000 --progress --duration 10m --via grpc  # TLS
```

Without faults, commit p50 was about 30 ms and p99 about 60 ms, and a node used a little over half a core. The VMs share their hosts, and
their network costs them processor time, so these figures are no benchmark.

## Results, at commit d9228f8

Three clusters ran for 8 to 11 minutes each: process faults and network faults with `--id-retention 1m`, and full disks and
clocks with 20s. The six histories have **4,666,703 checked transactions and no violation**. Afterwards every replica voted,
leaders were balanced, and tentative versions, status records and tombstones reached zero. No process exited by itself.

*Outage* counts the seconds below 85% of the normal rate, in the worse of the two loads. *Lowest rate* is the library's,
of 2,000/s. *Failed* covers both loads. *Recovery* runs from the end of the fault to the last second with a failure, a low
rate or a commit p99 above 300 ms. It includes starting the process and working off up to 5 s of waiting calls.

| Fault | Length (s) | Outage (s) | Lowest rate | Failed | Recovery (s) |
|---|---|---|---|---|---|
| Power loss, one node | 15 | 0 | 1882 | 0 | 0 |
| Power loss, four nodes in four groups | 17 | 1 | 1550 | 0 | 0 |
| Power loss, two replicas of a group | 16 | 18 | 543 | 28,335 | 5 |
| Power loss, three replicas of a group | 16 | 19 | 552 | 30,177 | 6 |
| Power loss, all storage nodes | 15 | 20 | 0 | 50,006 | 7 |
| The same, and again 3 s into the restart | 10 | 16 | 0 | 38,287 | 9 |
| Power loss, one coordinator | 10 | 0 | 1902 | 95 | 0 |
| Pause, one node | 15 | 0 | 1699 | 0 | 0 |
| Pause, two replicas of a group | 15 | 16 | 543 | 23,109 | 3 |
| Pause, all storage nodes | 10 | 11 | 0 | 25,645 | 3 |
| SIGKILL and restart of all nodes and coordinators | 0 | 4 | 6 | 278 | 6 |
| One node destroyed, and replaced with an empty disk | 35 | 0 | 1859 | 0 | 0 |
| Two nodes in two groups, likewise | 79 | 1 | 1517 | 0 | 0 |
| Partition, one node from all | 15 | 1 | 1655 | 0 | 0 |
| Partition, 6 storage nodes from the other 6 | 16 | 1 | 675 | 140 | 1 |
| One-way, a node cannot send | 15 | 1 | 1478 | 0 | 0 |
| One-way, a node cannot receive | 16 | 1 | 1373 | 0 | 0 |
| Clients and coordinators cut from two nodes | 15 | 15 | 903 | 18,163 | 3 |
| One-way, two nodes cannot send to clients | 15 | 15 | 825 | 18,105 | 4 |
| One group cut from all | 15 | 15 | 544 | 23,051 | 3 |
| One link between two replicas cut | 15 | 0 | 1911 | 0 | 0 |
| 5% packet loss everywhere | 15 | 4 | 1719 | 66 | 2 |
| 30% packet loss, one node | 15 | 10 | 1272 | 1,328 | 3 |
| 20% duplication and 20% reordering everywhere | 15 | 0 | 1874 | 0 | 0 |
| Disk at 20 IOPS, one node | 15 | 0 | 1905 | 0 | 0 |
| Disks at 20 IOPS, two replicas of a group | 17 | 12 | 428 | 8,355 | 1 |
| Disks at 100 IOPS and 2 MiB/s, all nodes | 20 | 20 | 321 | 23,515 | 2 |
| Full disk, one replica | 25 | 1 | 1752 | 0 | 0 |
| Full disks, two replicas of a group | 25 | 26 | 537 | 46,434 | 6 |
| Full disks, all nodes | 20 | 25 | 0 | 62,834 | 8 |

The loss of one replica costs one election, about 1 s. With a quarter of the shards down, about 28% of the
transactions avoid them and succeed. A replaced node voted on every shard within about 5 s of its start.

Each clock was set 1 hour and 1 year ahead and behind, for 11 s each:

| Wrong clock on | Result |
|---|---|
| One storage node; 7 of 12; all 12 | No failure. One second had a p99 of 0.4 s. |
| A node that then restarts | No failure. The restart raised p99 to at most 0.4 s. |
| Both coordinators, one of which restarts | No failure except 82 calls around the restarts |
| The load machine; all storage nodes (1 year ahead, 15 s), one of which restarts | No failure, but seconds with a p99 of up to 4 s |

The spikes of the last row continued after the clocks were right. In a repetition on the same VMs, spikes of up to 1.7 s also came before and
after the faults, while the host took 30% of one node's processor time. The run at 87f562b (not kept) had none with the load machine's
clock wrong. So we attribute them to the host, but did not prove it.

In the cluster with 20s of retention, outages were as long as the retention or longer, so 2,805 outcomes expired unknown and the checker
skipped 1,168 observations. The other two clusters had no unknown outcome.

## What remains

- A client that cannot reach a healthy leader cannot use its shards: other replicas do not forward requests.
- A node with 30% packet loss keeps its leaderships, and slows every transaction that touches it.
- After a crash a node verifies and replays up to 512 MiB of log. At 83d7ec9, with a full log, the first transaction succeeded 6 s after
  the restart of all nodes.
- **A cluster that starts with wrong clocks** takes them for the time. At 83d7ec9 we restarted all nodes 1 hour behind, corrected the clocks,
  restarted, and did the same 1 hour ahead. There was no violation, and service returned within 7 s of each restart. But after the hour ahead,
  status records were no longer collected (165,000 after 100 s), and would not have been until the hour had passed. A year ahead would stop that for a year.
- We did not destroy two replicas of one group at once. That may lose writes, as [storage.md](../docs/internals/storage.md#limits) states.

## Earlier runs

The builds 87f562b and 412a2c7 (not kept) were main with client admission merged in, before it landed.

| Build | Faults | Result |
|---|---|---|
| 96e7391 | Power loss | **Failed.** Sustained overload from the first restart on. Stopped, unchecked. |
| 96e7391 | Full disks, clocks | **Failed.** Sustained overload from the end of the full disks on. No violation in 710,965 transactions. |
| 96e7391, at 1,200/s | Power loss, pauses, replaced nodes | No violation in 557,482. Recovery took up to 8 s. Two replacements got a newer build by our mistake, and never joined. |
| 87f562b (not kept) | Full disks, clocks | No violation in 1,631,281. The cluster always recovered, but needed up to 15 s when a node returned. Our script failed to restart one node. |
| 412a2c7 (not kept) | Partitions, packet faults | **Failed.** One group ran out of memory after a cut link had healed. Stopped, unchecked. |
| 83d7ec9 | Partitions, packet faults, slow disks, power loss, a pause, a replaced node | No violation in 1,597,484. Throughput decayed during the 6 and 6 partition, and recovery took 12 s. |
| 83d7ec9 | Full disks | No violation in 359,708. Recovery took up to 9 s. |
| cb6d748 | The 6 and 6 partition, for 30 s | Full throughput during it, and recovery in 4 s. |
