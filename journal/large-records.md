# Large records and elections

## Problem

Values of 20 to 32 MiB caused elections. `TestLargestValueIsRebuilt` took 70 to 110 s under the race detector, and failed when each new leader restarted the
snapshot. Three changes had treated the symptom: a longer tick in the conformance test, a looser check in `kvtest`, and a later resend of a large chunk (561a021).

## Causes

All runs here were on 18 cores shared with other work, at load averages of 70 to 290.

| Cause | How we knew |
|---|---|
| The Raft loop copied the value for seconds. | An execution trace of the test. For one write the leader's loop ran 5.3 s without a tick, against an election timeout of 2 to 4 s: 0.4 s for the record, 0.2 s for the command, 0.2 s for Raft's clone, 1.9 s for a frame, and 2.5 s in the test network's delivery. The next leader did the same. |
| The loop read the entry from the log files. | The same trace: 0.6 and 0.7 s on two nodes. An entry above 16 MiB leaves memory as soon as it is synced. |
| Heartbeats waited behind the frame on the connection. | `TestLargeEntryOnASlowLinkCausesNoElection` lost its leader on a simulated clock, where copies take no time. |
| A write of more than 2.5 s counted as a stalled disk, whatever its size. | Found by reading, after the other fixes. `TestSlowWriteOfALargeEntryCausesNoHandover` failed. |

**Wrong guess: resent chunks (561a021).** The first election in the trace came 48 s before the first chunk. The chunk was also still sent twice, 36 ticks apart.
That change is reverted.

## Options

| Option | Verdict |
|---|---|
| A longer election timeout | Slows every failover, and only moves the threshold. |
| Heartbeats on their own goroutine and connection | A leader whose loop hangs would keep its shards, and the node's other shards would still wait for each copy. |
| Split a value over several entries | Changes the log format, and snapshots and truncation would have to respect partial values. |
| Workers, placeholders and fragments | Chosen. No stored format changes, and values of up to 4 MiB take the same path as before. |

- **Evaluation.** A large batch waits for the shard's earlier proposals, and is evaluated on a worker while that shard proposes nothing.
- **Placeholders.** Raft clones every proposal and reads the log synchronously. It now gets 4 MiB of zeros in both cases, which also fills its window as the entry would.
  The applier, the sender and the log writer load the real entry. The log writer checks every entry, so a placeholder cannot reach the disk.
- **Fragments.** A worker encodes the frame, and at most four fragments of 256 KiB are unacknowledged. A heartbeat waits behind 1 MiB at most.
- **No overtaking.** Heartbeats that pass the entry make Raft send an empty append, which the follower would reject, and Raft would then send the entry at every heartbeat.
  So a follower gets no append while a large one is in transit, and a repeated one is reduced to its position. The tests count the bytes on the network.
- **Stall detection** allows 1 s per 8 MiB of large entries.

## Results

`TestLargestValueIsRebuilt` with `-race` and `GOMAXPROCS=4`, three alternating runs, before the change to stall detection. A final term of 1 means no election.

| Variant | Final term | Seconds |
|---|---|---|
| Before | 5, 8, 5 | 96, 79, 71 |
| Only the faster test disk | 7, 3, 3 | 72, 47, 59 |
| Only the fix | 1, 1, 1 | 69, 54, 64 |
| Both | 1, 1, 1 | 55, 38, 54 |

So the duration had a second cause. Pebble's in-memory file system extends a file one byte at a time in `WriteAt`, and `faultfs` now extends it in one call.

Three `storage --external-agents` processes with default timeouts, and six successive values of 32 MiB per shard. The runs alternate, and every value was read back.

| Network | Elections before | After |
|---|---|---|
| Loopback, three shards at once | 2, 5, 2, 0 | 0, 0, 0, 0 |
| The same, before the change to stall detection | 18, 4, 0 | 3, 0, 0 |
| Loopback limited to 1 Gbit/s in total, one shard, before that change | 7, 20, 0 | 0, 0, 0 |

The run with 3 elections was at a load average of about 200, and we did not find its cause. Eight further runs logged each pause of the loop: the longest was 0.3 s, and three
of the four coincided with a pause of the garbage collector. That probably waits for a worker's copy, which Go cannot interrupt. Such copies remain, in Pebble too.

`TestRandomFaultsWithLargeValues` lowers the threshold to 2 KiB, and passed 120 seeds of 24 faults.

## The conformance suite

`kvtest` accepted a mismatch for its largest batch from every store. The contract allows one only for a duplicated request. It is now accepted only if the store reports a
resend during that call, and the value must then be stored. The in-process test of three replicas has its tick of 0.5 s again.
