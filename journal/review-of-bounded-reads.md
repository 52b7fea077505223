# Review of bounded reads, tokens and the client's flow control

A model that wrote none of it read those changes from e9bacbbe to e0fa9eb9, and ran the unchanged executable as separate processes on one busy machine.
It found no wrong answer and no lost commit. It found three regressions in the progress of writers, and one in upgrades.

| Finding | Repeats | Comparison |
|---|---|---|
| A read with `reserveDurationMs`, repeated every 2 s under one ID, blocked all writes of its key. Its credential could only read. | 2 of 2: all 80 writes that ended had timed out | None failed without the field, or with 0.5.0 |
| Read-only closures of 2 s delayed plain writes of a shared key by several runs, with no fault. | 3 of 3: up to 6.9, 9.0 and 9.9 s, and two timeouts | At most 0.2 s with the client of 0.5.0, whose closures all failed |
| Under 3% loss, 300 reads/s with references from 50 ms away delayed the writes of their list. | 2 of 2: a p90 of 2.3 and 3.1 s | 0.3 s with the client of 0.5.0 |
| Behind a load balancer with a coordinator of 0.5.0, [TypeScript closures failed](bug-slow-typescript-closure-starves.md). | 2 of 2 | None with one release, or after the fix |

The same model then reviewed the fixes, c9ed138e and 0f98558f. They change only locks and the choice of a run's mode, and `checkLockWait` discards only states that the closure has not seen.

- [The closures](bug-read-only-closures-stall-writers.md) delayed the writes of the shared key by at most 2.4 s, and 6 of 239 closures timed out.
- [The reserving read](bug-reserving-read-starves-writers.md) failed no write. With a credential that may write any other prefix, it still delayed them by up to 5.1 s.
- [The reads with references](bug-referenced-reads-stall-writers-under-loss.md) left a p90 of 0.44 s on 24 shards. [On 128 shards the delay remains](bug-referenced-reads-stall-writers-on-many-shards.md).
- Four more runs of the checker below had 4,171 answers and no violation.

## Rule R9: safe

| Clause | Verdict |
|---|---|
| Shared locks only delay writers | Holds. The delay was not bounded by one run: see above. |
| A new run of a one-shot read keeps only its timestamp | Holds. The states, views, references and ticket state are all reset, and the conditions are read again. |
| A synchronized run reads a later key at S, unless the session has observed it | Holds. Every rise of a session's token records an observation: reads, commits, failed conditions, outcomes and merged tokens. Feeds and key scans have no session. Recency and real-time order follow from V3, which does not use the token. |
| The end of the call releases the locks | Holds after a return, a cancellation, a panic and `Close`: writers waited at most 0.13 s. A locked run that met a cut-off shard delayed them by 1.2 s. |
| A deadline names a shard only if that delayed the call | Holds for a cut-off shard, and for a closure that used up its own time. |
| `Close` ends a closure | Holds, with `ErrClosed`. A closure's context now also ends with the call if the caller has set a deadline. |

All 17 mutations of R9, V3's session rule, `V5.noSample` and `T2.unstatedRefusal` were detected.

A separate checker wrote each board as a sequence of commits from three clients without tokens. Each read and closure run had to match one position, at or after the last acknowledged one.
In its fourth run, a closure also read a new key that its session had just written, read, or learned of by a token or an outcome.
Four runs of 60 s had 4,625 answers, about 1,100 such session checks and no violation. Two had 22 kills, pauses and cuts, and one had nodes of 0.5.0 with loss. A planted read outside the snapshot was reported.
A randomized check of all interfaces under faults passed too, with 41,960 calls.

## The other changes

| Change | Verdict |
|---|---|
| The ID of a commit without a `Rejection` enters its token | Holds. With 13 commits behind an unsettled one, the token kept the oldest IDs, and no commit passed it. From the eighth on, some fail with `failed_precondition` for the omitted IDs. TypeScript ignores such elements in replies. |
| A one-shard write with an embedded Begin keeps its turn | Read only. The flag also suppresses the forwarding of the outcome, which is right for one written shard. |
| Window probes, the end of shedding, recent estimates | Read only. They decide only admission, before an operation has any effect. |
| No `sync.Pool` per client | Read only. A pooled HMAC state is replaced unless its key is equal, so clusters do not share one. |
| `deferringMutex` | Read only. `Lock` applies all deferred updates, and each has a copy of its reply. |

## Edited tests

| Test | Verdict |
|---|---|
| The latency model's creating CAS | Looser than needed: any key may now mismatch, although the reason concerns only status records. |
| The hot-pointer tests, the oracle of referenced keys | Stricter. |
| The short-poll test | Stricter up to 2.2 s. The open case remains, at 5 s. |
| `read-progress` | Both checks accept `ErrOverloaded` for every trial, so they pass if all trials are refused. Neither bounds the wait of the writers. |
| `TestOperationThatEndsWorkPassesAFullClientWindow` | As strict. With the probes used up, its first call cannot pass as one. |
