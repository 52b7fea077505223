# Review of the fixes of recovery, chunk logs and counters in 0.5.1

By a model that wrote none of it, at commit fcf1c7f7. It read each argument against the code, and ran unchanged executables as separate processes.

**Verdict.** The safety arguments hold if all machines run this release and nothing else touches the record files. Five faults repeated on real processes. No released test has become weaker, apart from one justified exception in the simulation.

| Fault | Effect |
|---|---|
| former-machine-of-0.5.0-loses-write | A lost write. It is a regression. |
| deleted-record-files-are-not-recreated | A stop after a power loss, or with a damaged log a lost write |
| copies-of-killed-nodes-serve-partial-transactions | Parts of transactions, which the manual's check accepts |
| upgrade-with-read-only-config-loses-setting | A stop after a power loss, which `status` does not announce. It is a regression. |
| wrong-directory-start-stops-intact-majority | A stop until `accept-loss`. It is a regression. |

## Safety arguments

| Clause | Verdict |
|---|---|
| Every log write updates or deletes the durable record before any reply. | Holds. One function queues all writes, relocations too, and such a batch never takes the asynchronous path. |
| So a record that exists covers all acknowledgments of the machine. | **Fails** if the files are replaced while the node runs. By reading, it also fails after a revert to 0.5.0, which leaves them outdated until this release writes again. |
| A record is complete only if the replica had caught up or was verified. | Holds. |
| A missing or unreadable record only makes the replica wait. | Holds for a missing or damaged one. An error of the read is a disk error, which is safe. |
| The record is never ahead of an undamaged log. | Held in all runs. By reading, an append that replaces a conflicting end by entries of an earlier term can break it until the record's sync, which only adds waiting. |
| A torn write leaves the previous record. | Holds, with one gap by reading: a start does not sync the file that it reads. After a kill before that sync, a power loss in the next write can leave an older record. A loss also needs a damaged log. |
| A voter that is not intact sends nothing before all voters have synced its claim. | Holds. The record does not cover claims, so damage to only that log write goes unnoticed; a loss also needs the former machine. |
| The former disk meets a voter that expects another ID. | Holds, but only the former disk's own process acts on that. |
| The earlier revocation remains for nodes of 0.5.0. | **Fails.** It depends on the release of the new disk's process, while that of the former one matters. |
| Configurations pass claims on, and a claim ends after two generations. | Holds, also through `accept-loss`. |
| Turning the setting off deletes the records. | Holds. |
| Records of another data path only add a rollback floor. | Holds. They lose both kinds of proof, and are not rewritten before the first log write. |
| The rule for copies only halts, and a halt from reports of different times ends. | Holds. |
| It refuses the copies of a rolling restart. | **Holds only after clean stops**, since it uses the flushed applied index. |
| The rules for slow votes change only ticks and pre-votes. | Holds. A candidate ignores the grant of its probe, and a leader's messages still reach it. |
| The demotion of a node that receives nothing changes only when a demotion starts. | Holds. An idle cluster demoted no node in 40 s. |
| A failed sync record ends the partition's run; no write outlives its process before version 5. | Both hold by reading. Neither fault was injected on real processes. |
| Chunks apply in order, and a missing one restarts the load. | Holds. The window drains before the load ends. |
| A rewrite that abandons an append loses nothing. | Holds. The overlay is a superset, the new run has new keys, and the collector tests each chunk against the stored runs. |
| A sum of additions up to 2^62 cannot overflow a counter within half of the range. | Holds, exactly at both ends. The rounding is upward, also for the smallest integer. |

## Edited tests

All edits under `internal/storage` and `internal/cluster` since 0.5.0 were read. Those under `internal/cluster` only add tests, cases and one fault that is off by default.

| Test | Verdict |
|---|---|
| `TestSyncRecordsOfAnotherDataDirectoryAreDataEvidence` | The same assertion for another installation. Its former input has a new test with an exact assertion. |
| `TestIntactMajorityServesAfterAPartitionDuringARebuild` | Stricter: it expected a failure, and now requires a write within 5 s. It no longer waits for convergence itself. |
| `requireImageIsDistrusted` | As strict, since it restores the record disk too. `intact.position` and `intact.revocation` have new detectors, which detect them. |
| The enumeration of recovery | As strict. Its copies and partial disks count as verified, so the new condition masks no earlier clause. |
| `TestSimulationWithoutDiskRollback` | Two more faults, and no check removed. |
| The simulated node | It now accepts corruption at a start, but only on a node whose log a new fault has damaged. That exception never ends for the node. |
| The appender, asynchronous log writes, `TestDirectoryOfALaterReleaseIsRefused` | Only signatures and the name of the release changed. |

## What ran

| Run | Result |
|---|---|
| 56 rounds of power losses with the setting, on separate ext4 volumes for data and records that drop and tear unflushed writes; 88,601 commits and 142,412 checked reads | No wrong read. In all 41 rounds without damage, two nodes served. All 15 with a zeroed log end waited for the third. |
| Time until they served | At most 2.7 s with small values. With values of up to 20 KB, 9 of 25 rounds took 5 to 8 s, on FUSE disks and a host with a load near 80; the cause was not isolated. |
| A stalled record volume, 5 times | The other nodes served. |
| 82 kills of all nodes with erased runtime directories and one node absent: at each step of an upgrade from 0.5.0, its revert and a second upgrade, and after rebuilds, moved directories, drains, `accept-loss`, a bootstrap and switching the setting | All served within 2.1 s. |
| Upgrade from 0.4.0, revert, upgrade and finalization under load; 8 moves of all directories with `mv` or `cp -a` | No stop, and no wrong read. |
| 12 items of 6 MB on nodes with the budget of 512 MiB: long logs written by 0.5.0, then 19 rounds of overwrites, deletions and wide commits with kills and pauses | All 240 comparisons of whole items matched. The peak of this release was 396 MiB. |
| One log of 527 MiB, written by 0.5.0 | It loaded with a peak of 351 MiB. Release 0.5.0 needed 770 MiB. |
| The reproductions of the seven fixed bugs of recovery and counters | All passed. |
| The tests of the storage, item and agent packages, and 49 mutations of these rules | All passed, and all were detected. |
