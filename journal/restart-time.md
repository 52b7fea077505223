# The time until a restarted node votes

## Problem

With 15.7 GB per node and 750 transactions/s per node, a node that had been down for 100 s voted 16 s after its start. The target is 10 s.
[large-data.md](large-data.md#method) has the machines. Each row below is one run, timed from the start of the process.

I had assumed that the node needed snapshots. Its log showed none: 100 s are 470 MB, which the leaders' logs still held. The node took them at about 40 MB/s with
both cores busy. It wrote each value to its log, applied it, and flushed it. The flushes then made a merge late, which read and wrote another 1 GB at full speed.

## Options

| Variant | Open (s) | All replicas vote (s) | Worst commit p99 of 2 s (ms) |
|---|---|---|---|
| Before | 2.8 | About 17, by its disk traffic | 382 |
| Four times the rate limit of the log | 3.5 | 17.5 | |
| The changed keys instead of the log, and no merge until the replicas vote | 3.7 | 12.8 | 152 |
| **Also: the log is replayed while the table files are verified, and a leader sends four shards at a time instead of two** | 1.7 | 9.3 | 250 |

With the last variant, two more restarts after 100 s took 7.0 and 7.1 s, and two after 20 s took 6.0 and 7.5 s. The check of all 2.2 million transactions up to those of 100 s found no violation.

The limit was not the bound, so raising it gained nothing. With two transfers per leader, each round of four shards took 1.7 s, with idle cores on both sides: a transfer waits for the
acknowledgment of each chunk.

## Design

The leader starts the transfer by itself, and suspends its log reads for that shard. Raft's progress for the follower does not change until the follower answers from its new position. My first
plan was to tell Raft that the entries were compacted. But a transfer that fails, or finds no free slot, resets that progress, and could then have caused a copy of the whole shard.

If the leader has merged the shard since the follower's position, it cannot tell the deletions. The transfer then ends after its first chunk, and the follower gets the log.

A run can start long before the follower's position. A version contains the index of its entry, so the sender now skips the records that the follower has. Deletions have no version, and are always sent.

The delayed merge made the store's simulation nondeterministic in about one seed of ten, because it then flushed dirty records at a random threshold. My test runs missed that, and a review found it (`be6b3cc`).

## Limits

The time grows with the absence, not with the data. Beyond the log, which is about 110 s at this rate, a shard that its leader has merged meanwhile is copied whole.
Keeping the newest runs out of a merge would avoid that, but would delay the purge for an absent node. It was not built.

## With the paced catch-up

[Pacing](catch-up-rate.md) came later, and makes the log the slower path. On 42 two-core VMs at 750 transactions/s per node, with 1,005 clients and a million keys, a zone returned after 30 s. Times are from the start of a process until all its replicas voted, in one run.

| Replicas of the node that received the changed keys | Nodes | Seconds |
|---|---|---|
| All 15 | 3 | 6.5 to 9.7 |
| 7 to 12 | 4 | 11.4 to 14.5 |
| At most one | 7 | 9.0 to 17.5 |

**So the target was missed by 10 of 14 nodes.** Their backlog was just below the 128 MiB from which a leader offered the changed keys. That threshold is now 32 MiB.

Three one-core processes with 300,000 keys and the same rate per node took 13.0 s after an absence of 100 s, in one run with no failed call. Nine shards had their changed keys after 4 s.
The other six had been merged meanwhile, as small shards often are, and took the log. One such shard decides the time, so a leader now sends it whole if it is at most twice its share of the backlog.

| Three one-core processes on a busy machine, 70,000 keys, an absence of 22 s | Seconds until all replicas are current |
|---|---|
| Before | 15.5, 7.0 |
| A threshold of 32 MiB | 8.2, 11.8 |
| **Also whole small shards** | 8.2, 3.8, 4.9 |

The first two rows alternated, and the third ran afterwards. No call failed.
With both changes, the same fault on 42 other VMs took **6.3 to 11.6 s, and 4 of 14 nodes missed the target.** Every replica received a snapshot, three of them whole.
