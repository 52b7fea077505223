# Review of expired requests, the takeover wait and tickets

By a model testing the changes to `internal/protocol` and `internal/server/agenthost` from 8c5bf000 to 87fc0f9c. No history had a lost commit or a wrong result.

## Verdicts

| Change | Verdict |
|---|---|
| Expired requests, and the second queue of a backlog | Safe. Both equal a timeout or a reordering that was already possible. |
| Copies on another path | Safe. Releases 0.4.0 and 0.5.0 also start their request IDs at random. No test compared the body of a Prepare; `TestOtherPrepareWithTheSameIDGetsItsOwnReply` does. |
| O9 | Safe. A held Read cannot reuse an early check (O7), since no key is loaded during the wait. No test required that a write of the shard record ends the wait; `TestWriteOfShardRecordEndsTakeoverWait` does. |
| Refusal of conflicting calls | Safe. No test failed if a delegated attempt was refused, which would report a possible commit as not committed. `TestDelegatedAttemptIsNotRefused` does. |
| Longer timeouts and guards, ticket probes, N7's pauses, V5's intervals | They affect only progress. A node of 0.5.0 uses `is_retraction` only for N7's pauses. |
| S14 | Only the agent's and writer's code was read. No run accepted a loss. |
| Edited tests | The four replaced tests of tickets and V5 assert the new rules at least as closely. `TestRetriesWaitForAThrottledNode` went with its mechanism. The tests of `throttle` were not read. |

The agent's tests still pass without the comparison of request IDs in `findOriginal` (the hash separates them), without the new `flushTs` in `endTakeoverWait`, and with feeds that start during the wait.

## Open

- **O9 also waits in a fast cluster.** With 42 local nodes, 200 shards and 500 commits/s of 6 ms, one killed node delayed commits by up to 0.79 to 0.89 s in 4 runs, against 0.31 s in 2 runs of 8c5bf000. None failed.
  With 34 nodes, where O9 is off, it was 0.26 to 0.30 s. By reading, a node that has sent no status query has a round trip of 0, which counts as slow.
- **`ExpectHandover` during the wait** measures from a clock that may still be 0. In a unit test it returned the logical age of the cluster. If that handover is canceled, the shard keeps its short lookahead for that long. No real run showed it.
- The counter "O9 takeover moved the clock" also counts the takeovers of clusters that never wait.
- The writer's median of recent latencies includes waits for locks. One run with message loss had a higher p99 on a locked key, and the next did not.

## Runs

A checker outside this repository replayed the commits in version order. It checked each read, condition, closure, session and outcome, and real-time order.
Faults were kills, pauses, cuts, drains, resets and message faults. All ran on four shared cores, with 160 to 210 shards. Builds before 43c62485 wait at a takeover with any number of nodes.

| Build | Nodes | Load | Calls | Commits | Requests held by O9 | Required orders | Least admitted share |
|---|---|---|---|---|---|---|---|
| 601b47b4 | 5 | Mixed | 26,534 | 10,182 | 845 | 1,357 | Not sampled |
| 601b47b4 | 5 | Hot keys, relays | 196,804 | 21,779 | 1,414 | 25,691 | 0.07 |
| 601b47b4 | 5 | Staged cases of real-time order | 3,249 | 1,496 | 721 | 285 | 1 |
| 601b47b4 and 0.5.0 | 6 | Hot keys, relays | 83,867 | 17,826 | 439 | 3,293 | 0.04 |
| 601b47b4 | 3 | etcd, agents that depose each other | 6,153 | 1,970 | 358 | 0 | Not sampled |
| 41d22d47 | 36 | Mixed | 16,300 | 7,216 | 61 | 66 | 1 |
| e35aa050 | 4 | Overload, relays | 748,689 | 22,473 | 0 | 21,731 | 0.05 |
| e35aa050 | 34 | Mixed, relays | 23,267 | 6,485 | Not read | Not read | 1 |
| 87fc0f9c and 0.5.0 | 4 | Hot keys, relays | 54,540 | 19,616 | 0 | 10,788 | 0.08 |

The run of 34 nodes ended early: after a restart of all nodes, dials through the test's proxy timed out. Its history passed.
A tenth run required a cause in every error, and so reported 333 replies. The four that it printed were unknown outcomes of refused retries, which match no cause by design. The run of 748,689 calls is a similar one without that check.
In two throttled runs, a session of one shard committed nothing for 16 s after a kill. That was not compared with 8c5bf000.

The simulation had no violation in 20,000 seeds from 71000001. It never changes a request's address, and never refuses a conflicting call.
A patched copy added changing addresses, early expiry, refusals by the host and a wait at every takeover (5,000 seeds), and then such refusals (20,000 seeds). It had no violation either.
