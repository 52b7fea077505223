# Lost or late messages get the updates of one key refused

State: open after an attempt.

Found by a model testing under stress. With injected drops and delays, up to half of 80 read-modify-writes per second of one key were refused. No answer was wrong.

**Cause.** One transaction holds the key at a time, so each lost message delays all others, and the key's capacity falls below the load.

| Delay | Fix |
|---|---|
| A lost grant or request waited for a timeout of 50 ms. | Early copies (Q9) |
| A lost append of Raft waited for the next heartbeat, since no other append followed it. | The leader repeats an overdue round. Raft permits it to send any range of its log at any time. |
| A late copy of a committed transaction's Read took the lock for a whole lease. | The agent remembers the latest committed holders. In the latency model, that gives 196 commits per second instead of 76. |

These shares of the calls were refused on real processes, in one run each. Both builds ran side by side, on a host with a load average of 100 to 220.

| Workload | Fault | Only Q9 | All three |
|---|---|---|---|
| One key, 3 nodes | Drop probability 0.05 | 62% | 0% |
| | Drop probability 0.1 | 88% | 34% |
| `hot-update`, 6 nodes, data in memory | `drop` | 7% | 0% |
| | `delay` | 31% | 3% |
| | `reorder` | 27% | 6% |
| | `all` | 27% | 25% |

The figures depend on the host's load. In two busier runs, the first row was 70% against 29%, and 62% against 12%, while controls without faults had 10% and 0%. One run at a load average of about 300 had 58%.
With its data on that host's shared disk, `hot-update` was at the key's capacity even between faults. The second fix lowered its refusals under `drop` only from 48% to 38%.

**Cost.** Up to three small copies of a holder's message, and four of an append. On that host, `boards` without faults sent 9 to 12% more bytes, and used 1 to 2% more processor time.

**Still open.** The faults still lower the key's capacity, and any excess is refused. Under `all`, most refusals follow the restarts of all nodes and the partitions, whose backlog would outlast the deadlines.
An outside store repairs its own lost messages at its own pace. A late copy of a refused Read can still take a lock.

**Tests.** `TestLostMessagesOfARoundAreRepeatedWithinATick`, `TestLateCopiesOfCommittedUpdatesDoNotHoldTheKey` and `TestUpdatesOfOneKeyContinueWhileMessagesAreLost`.
The second half of the last has a store that needs 100 ms for a lost message, and is expected to fail.
