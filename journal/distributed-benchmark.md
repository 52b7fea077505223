# Load and checks on many machines

One bench process offers about 100,000 transactions/s and needs 1 KB of memory per event to check them. The target run has 300,000/s
on about 100 four-core machines, 150 million events, no shared disk, and a cluster that is expensive per minute. A tenth of the load
machines lose power in it. The figures here come from a 32-core VM that other jobs kept at a load average of 30 to 550, so they show
behavior and CPU time, not speed.

## Who decides

Process 0 publishes steps, and every process polls for them. The alternative, a fixed schedule on each command line, needs no
leader, but cannot run a search, and a restarted process cannot know where the others are. With steps, a restart is a join that takes
part from the next one. Processes send the non-empty histogram bars of each second, and the leader adds them to one ordinary meter.
So the search's early stop, the progress line and the summary are the code of a single process, and a dead process has contributed
everything up to its last second. Averaging percentiles would have hidden one slow process.

A preload batch of 100 arbitrary keys touches nearly 100 of 2,000 shards. The distributed preload and read-back regroup their keys into
batches of one shard, which is one request for 100 keys. This is calculated; it was not timed against the old batches.

## The check

| option | verdict |
|---|---|
| Copy all files to one machine | 45 GB to move and about 150 GB of memory (calculated). |
| Check each process's file alone | Every key has writers in every process. |
| Split by time | A read needs the last write of its key, however old. |
| Split by key, each part alone | Misses atomicity and causality, which relate different keys. |
| Split by key, and return the admissible positions to the event's process | Chosen. |

The checker already reduced each access to an interval of positions, and intersected those per event. So an event stays with its
process, together with its ID and session, and only a projection on each key's owner travels. The owner runs the unchanged replay on a
checker built from projections. For the earliest violations, the writes of their keys are then fetched, and the unchanged explanation
runs on those. No rule exists twice.

`BenchmarkCheckTogether`, 1.5 million events, all peers in one process, one run each, CPU and memory with the generator:

| peers | CPU | peak memory |
|---|---|---|
| 1 | 26 s | 1.3 GB |
| 100 | 42 s | 2.5 GB |

That is the share of one machine in the target run, so its check should take about 10 s plus the network.

IDs are not shuffled. Resubmissions and settlements stay on the machine of the first submission, even across a restart. Moving them would
have separated an event from its session. The peers do exchange the bare IDs, and give no verdict if one is in two places.

Sessions that cross processes need the floor of another peer. The peers repeat the session pass until no floor rises, which takes one
round per move. A session that moved forever would take thousands of rounds, so the bench ends one after three moves. A token
travels with the heartbeats, in up to 400 ms. By then rule 2 usually demands more than the session does, so these moves mainly show
that a token is valid elsewhere. The contractor case still moves within one process, where a move takes microseconds.

Wrong guess: the peers' counts would equal one process's on every corrupted history. They differ when two transactions have one version,
because the replay then orders them by file position. Both report the shared version, and the test compares only that in such a case.

## Clocks

The file header had one stated error for the whole run. Measuring before and after would include all drift: 10 ppm over 20 minutes is
12 ms. Instead each file gets the shortest of ten round trips to process 0 every 2 s, and a time is bounded by the two samples around it.
No drift rate is assumed between samples. With four processes on loopback the bound was 0.10 ms in the median and 0.83 ms at most.

## Processes that lose power

The others read the dead process's last writes, which its file has lost. Unrecorded, each is a false violation.

| option | verdict |
|---|---|
| Derive the lost writes from the seed | Gives values, but not IDs, which hold the time. Without a settlement they are unknown writes, and one unknown write weakens every later check of its key, the hot list included. Shedding also makes the sequence depend on timing. |
| Accept any value with the dead process's tag | The same weakness, and no atomicity check for those transactions. |
| Generate and sync 100 ms ahead | No added latency, but IDs age before use, and the retries of an update still need a sync. |
| Sync each request first, in groups | Chosen: the restarted process settles every open ID, and nothing stays unknown. |

The sync is in the latency, so it is a setting of the phase, and the file says durably whether it is in force. A file that ends outside that
mode gives no verdict instead of false violations. Requests are a separate kind of frame. Recorded as ordinary unknown submissions they
would have counted as resubmissions, which lowers the floor of every commit to zero and silently disables the causality check.

After SIGKILL of one of four processes at 2,000/s, 24 transactions were recovered and settled; none stayed unknown and no observation was skipped.
With 10 of 100 processes killed, while the machine was so starved that 39% of the transactions failed, 41 were recovered, and again none stayed
unknown. The clock bound there was 0.20 ms in the median and 172 ms at most.

## Cost of the generator

A CPU profile of the bench at 15,000/s, on an overloaded cluster, gave 6.7% to scheduling and generation and 5.0% to hashing and recording.
Most of the rest is the library: the writer protocol, decoding and system calls. Making the bench's own part free would gain about
an eighth, so it was left alone.
