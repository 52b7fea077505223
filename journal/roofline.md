# Roofline of `boards`

What a read and a commit must cost with this protocol, whatever the code. Unit costs are measured; the
totals are calculated from them, and are good to about a third.

## Unit costs

Measured on a 32-core AMD EPYC VM under other load, with ext4 on a virtual disk. One thread calls `pwrite`
and `fdatasync`; each cell is latency and CPU in µs.

| Write | Growing file | Overwritten file | Overwritten, `O_DIRECT` |
|---|---|---|---|
| 8 KiB | 495; 156 | 220; 64 | 203; 51 |
| 64 KiB | 550; 169 | 259; 81 | 250; 69 |
| 1 MiB | 1,363; 493 | 672; 209 | 1,055; 128 |

A burst of 100 MB ran at 0.8 to 1.5 GB/s. An earlier, longer test sustained 0.6 GB/s. `O_DIRECT` saves too little to build.

| Unit | Cost |
|---|---|
| Dependent load from a 1 GiB array | 410-450 ns; 250 ns with huge pages |
| Request and reply, coalesced on a busy connection | 5 µs |
| The same, one per system call | 42 µs; 190-290 µs more if a core has to wake |
| One Raft entry on three replicas; one ReadIndex round | 17-38 µs; 6-13 µs |
| A byte through TLS and loopback | 1 ns (estimate) |

## Work per transaction

A transaction has 5.6 keys of about 35 B, with values of 585 B. They lie on 4.9 of 30 shards, or 5.5 of 2,000.

| | Read | Commit |
|---|---|---|
| Protocol messages, 30 shards | 9.8 | 17: Prepare, Commit, their replies, and Resolve |
| Sequential steps | 2 round trips | 2 replicated writes |
| CAS | 0 | 14.2: two per key, three for the status |
| Writes to a replica | 0 | 43 |
| Log bytes on three replicas, whole values | 0 | 34 KB |
| The same if each value is logged once | 0 | 14 KB |

At 60,000 transactions/s, whole values need 1.0 GB/s for the log alone, and deltas 0.43 GB/s. So the disk
requires deltas, and an engine that writes much less than the log.

## One 32-core machine, 6 nodes

Messages and syncs can be shared here, so the cost per key matters. CPU in µs:

| | Read | Commit |
|---|---|---|
| Messages, coalesced | 26 | 45 |
| Bytes on the network and into the log | 4 | 17 |
| Agent: 1 µs of cache misses per visit of a key | 6 | 17 |
| Replicas: two cache misses and a copy per write, 1.2 µs | 0 | 51 |
| Flushing a third of the writes, 2 µs each | 0 | 11 |
| Sum | 36 | 141 |

Rounds add a fixed cost. At 500 rounds/s a node makes about 1,500 syncs and 4,000 frames per second, which with Raft
is 0.26 cores, or 26 µs per transaction at 60,000/s. The roofline is thus **115 µs per transaction, or 8,700 per core**,
without the load generator and its history. The disk's limit is lower than the CPU's: 0.6 GB/s allows about 60,000/s.

## 400 two-core nodes

At 300,000/s a node has 750 transactions/s. A shard gets a write every 2 ms and has its own peers, so almost
nothing is shared, and the cost per message matters. CPU in µs, with the client's side:

| | Read | Commit |
|---|---|---|
| Protocol messages | 5.5 × 42 = 230 | 9.3 × 42 = 390 |
| Raft rounds, each two round trips | 5.5 × 97 = 530 | 6.5 × 122 = 790 |
| Syncs: 2,500/s per node at 80 µs | 0 | 530 |
| Keys and bytes, as above | 10 | 96 |
| Sum | 770 | 1,810 |

That is 1,290 µs per transaction, or one of the two cores, if no core ever sleeps. Wake-ups can take the other. The
disk writes only 5 MB/s. The largest avoidable item is the second follower's share of each read round; leases remove the round.
