# A call is admitted once, and an overload cannot fill the cluster before it is reported

This replaces the controller and the repeated draws of [the throttle](node-throttle.md). [request-path.md](../docs/internals/request-path.md#flow-control) describes the result.
Latencies are p50/p99 in ms. Unless a row says otherwise, it is one run, on nine cores of a machine whose speed varied twofold with its other load.

## Where the queues were

| Case | Finding |
|---|---|
| 12 nodes and 400 clients on the same cores, at twice a rate that holds | The mean call waited 1,424 ms to start, 252 in transit and 372 for other shards. Nodes reported 37 ms, so nothing acted. Input waited 30 to 220 ms for the Go scheduler, against 0 to 2 before. |
| 6 nodes on two cores, and 1,000 clients at four times their capacity | 29,000 operations, 6 s of work, had started within 2 s. Reports travel in replies, which were seconds late. Requests left their windows at a timeout of 50 ms, so the windows bounded nothing. |
| The model, 300 clients at five times the capacity | 13,759 of the 24,000 messages of the first second were copies. |
| [400 machines](time-at-full-size.md) | The median node reported 11 ms at 150,000/s, 61 in the collapse and 27 after it. The median commit took 253, 1,162 and 726. No threshold on one node separates those. |

The old throttle could not bound a rate either: each waiting call drew ten times per second, so a backlog of 20 calls per client passed the least share at the offered rate.

## What each change gained

The model is that of `writerhost`, with 6 nodes. Its cells are the share of the capacity that completed in each of the first seconds.

| Change | Before | After |
|---|---|---|
| A request stays in its window until its third timeout. 1,000 real clients at 25,000/s; calls done in each of the first 4 s | 1,131 to 1,580 | 6,126 to 10,745 |
| The window of a client among 16 is twice its use plus a share of the burst. Model, 5 times the capacity | 5, 6, 1, 48% | 21, 115, 98% |
| Timeouts are longer while calls wait for the window. The same | 21, 115% | 58, 138% |
| The same with 300 clients | 10, 19, 5, 1, 0% | 12, 30, 23, 37, 59% |
| They are 150 ms longer among hundreds of clients, and a full window refuses during shedding | 12, 30, 23, 37, 59% | 19, 47, 68, 82, 93% |
| The window follows the medians of queueing and latency, and its burst is 4 requests | 19, 47, 68, 82, 93% | 50, 126, 121, 104% |
| A node sheds sooner if others have a backlog. 300 clients, twice the capacity; seconds with a median above 0.8 s | 5 | 2 |
| Calls that wait long for locks are refused. Real, 30,000 keys; seconds from the first refusals until the p99 was below 1 s | Over 10 | 3 |

The last row is a thrashing of locks. At 1.4 times the normal rate, conditions waited for versions 22,000 times per second instead of 118, and 7,800 versions were aborted instead of 257.
Such calls are outside the windows, and too few to move a median. Their attempts took the CPUs, so the windows shrank without ending it.

## Alternatives for the throttle

The model has 24 nodes and 120 clients, and the node of a hot key has 0.6 of the capacity that it needs. Cells cover two runs.

| Variant | Done of 1,848, in seconds 4 to 8; their p99 | p99 of the other calls | Refused at 70% of the capacity, with stalls |
|---|---|---|---|
| **A delay by age, then a share by rank** | 984, 1,066; 381, 395 | 180, 215 | 0 |
| The share at once, like DAGOR | 1,032, 1,087; 424, 544 | 176, 218 | 2.1 and 2.8% |
| The delay, then credits at a fixed rate for each client (2f45b101, reverted) | 779, 999; 906, 1,333 | 609, 838 | 0 |

The credits were simple: a token bucket for each node, at the share of the client's earlier demand. In a general overload the three were equal, since the windows decide there.
A report keeps its format. Without the shedding flag, its level encodes the delay that a client of 0.5.0 waits on average.

## What failed

- **Wrong guess: the throttle alone suffices.** It held the steady state, but the onset collapsed for 6 s or more. Only a window acts without a report.
- **A throttle of the process's CPUs refused loads below the capacity** (22a18312, deleted in 3cff8f07). It ran a node's controller on the time that input waits for the Go scheduler, and at first [ended the collapse of 1,005 clients](bug-thousand-clients-collapse.md).
  But that wait need not come from the calls. A model testing a busy application found 50 to 63% of 600 calls/s refused. With 300 clients on a slow host, it refused half of the calls during restarts, where 8c5bf000 failed 1 to 6%.
- **Low targets for the latency refused calls during restarts,** which a model testing upgrades found. The first target was 450 ms, divided by the severity. Nodes that share few cores need large batches, so it is now 900 ms, and fixed.
  The tables above were measured with the lower ones. A window that still grows now waits twice as long before it refuses.
- One slow node filled the small window of a client, and delayed its other calls by up to 0.95 s, which a model testing the network found. Those now pass, and took at most 42 ms.
- **`runtime.Gosched` does not measure a starved process.** It showed 0 to 16 ms while 10,000 to 20,000 operations were in progress. The goroutines wait for the network poller, so that probe used a pipe.
- **Two queues in series hide the demand from each other.** With node windows of two requests, the throttle's delay had no effect, and refusals came after 3.75 s. Those windows now keep 32 requests,
  a window's backlog is refused when a throttle sheds, and a client that refuses at its own window ignores delays.
- A single long report first counted as a general overload, and then several in a row of one node did. Both refused up to 15 of about 9,000 calls that avoided it.
- Loop utilization is not a signal. The median node at full size is nearly saturated at the target, so it cannot tell that from an overload.

## Limits

- **Calls wait at the onset,** since a stall looks the same. The first refusals come after about 1.3 s at twice the capacity, and 5 s at 1.2 times. The p99 of those seconds is 1 to 3 s.
- **The p99 of admitted calls is above five times normal.** In the model it is about 340 with 16 clients, and 900 to 1,300 with 200, against 35 to 50. Some refusals follow a wait of 0.3 to 0.9 s.
- Among dozens of clients, a burst of one takes several round trips: 100 reads of a node that was 400 ms away took up to 2 s.
- Calls can be refused although each machine is below its capacity on average, if long stalls are frequent. In the model, with a target of 450 ms, stalls of up to 0.6 s every 3 s at 60% load refused 5 to 16%, against 8% before.
  Without any flow control such runs partly collapsed. With stalls of up to 0.4 s, or fewer, 7 of 7 settings from 50 to 95% load refused nothing in their last runs.
- **Restarts near the capacity still refuse calls.** 21 nodes on three cores were upgraded from 0.4.0 under 300 clients. Five runs failed 0, 33, 1,077, 8,931 and 16,869 of about 45,000 calls, against 0, 34, 3,849, 9,559 and 10,865 at 8c5bf000.
  The other load of the machine decided more than the build.
- The thresholds of the medians come from one run on 400 machines, and have not been tried there.
- The throttle, the windows and their shedding remain separate mechanisms. Deleted were the repeated draws, the delay of retries, the client's rule for many throttled nodes and the exemption of latency-bound callers.
