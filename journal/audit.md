# Independent audit

## Problem

The benchmark's checker and the simulation's oracle were written with knowledge of the protocol, so they can share its
mistakes. The audit was written from the requirements, the public interface and the user documents, without reading
`internal/history`, `internal/workload` or `internal/bench`. Its only internal imports are the admin client and the
configuration loader, for message faults.

## Promises and their checks

| Promise | Check (violation name) |
|---|---|
| Durability; recency for any client | A read contains every commit that any earlier call showed (`stale-read`). Every set is read after a final kill of all nodes. |
| Atomicity; one snapshot per read and per closure run | `cycle`, `forked-set`, `wrong-total`, `partial-removal` |
| No part of an aborted transaction | `aborted-and-committed`, `unwritten-member` |
| Causality, own writes, monotonic reads; merged tokens; tokens from Settle and GetOutcome | Session edges in the graph (`cycle`) |
| The contractor case, with the removal learned from a commit, a read, a failed condition, an outcome or `afterTransactionIds` | `contractor-leak` |
| `afterTransactionIds`; a library session settles its unknown commit first | `uncommitted-predecessor`, `cycle` |
| At most once, also concurrently and after expiry | `wrong-count`, `two-versions` |
| One body per ID; `already_exists` only for another body | `two-bodies`, `false-reuse`, `lost-commit` |
| Outcomes are final; an ID lasts for the retention | `aborted-and-committed`, `undecided-again`, `early-expiry` |
| A refused call executes nothing | `refused-and-committed` |
| Serializable conditions and closures, also by field | `cycle`, `write-skew`, `wrong-total` |
| Put replaces, delete removes, re-creation; versions identify states | `wrong-register`, `wrong-version` |
| Pages are ordered and complete; items match the request; the header repeats the token | `invalid-reply`, `stale-read` |
| Unreachable shards and orphans give no wrong result | All of the above, under faults, with 8% of commits abandoned within 8 ms |
| Nodes restart from their `command` with any disk, and recover with no operator | Three voting replicas per shard within 2 minutes of each fault; no node exits by itself (`crash`) |
| Metadata is bounded | At the end, no tentative version or tombstone, and with a 5 s retention no status record |
| No values or credentials in errors and logs | `disclosure` |
| JSON shapes, error codes, limits, exit codes, loopback and TLS defaults, refusal of bad input | One-time scripts, below |

Not checked here: speed, the rate on a hot key, latency on healthy shards during a cut-off, wrong wall clocks, power loss,
full disks, the gRPC encoding, and that a condition reported as false really was false.

## Method

Each transaction adds its own number to one to three sets and increments their counters, so a read lists exactly what it
sees. The states of one set must form a chain. Each state becomes two nodes of a graph: its new members precede them, its
readers are between them, and later writers follow. With session edges, the graph must be acyclic. That needs no
version order, and the edge count is linear in the history.

Real time is an atomic counter in the audit process. It is used for recency only. Edges from real time between
commits would be wrong: without a token, their order is not promised.

## Results

All runs were on a shared VM, those through 0880ad3 on 6 cores under other load. The last two ran concurrently. None
found a violation.

| Commit | Flags | Faults | Calls |
|---|---|---|---|
| c968f6f | `--seed 2 --duration 4m` | 35 | 94,535 |
| c968f6f | `--seed 3 --duration 4m --id-retention 10m --storage-nodes 4 --shards 8 --fault-time 1500ms` | 65 | 78,570 |
| c13f464 | `--seed 4 --duration 6m` | 47 | 167,658 |
| a22dc85 | `--seed 5 --duration 5m --fault-time 4s`, only kills and disk faults | 29 | 130,593 |
| d282748 | `--seed 6 --duration 6m` | 44 | 244,701 |
| d282748 | `--seed 7 --duration 90s --clients 1500 --id-retention 10m --storage-nodes 6 --shards 12` (overload: 78,068 commits refused) | 11 | 538,210 |
| 35b68bd | `--seed 8 --duration 150s --clients 16 --fault-time 2s`, everything built with `-race` | 16 | 27,218 |
| 8668e9e | `--seed 9 --duration 4m` | 49 | 172,179 |
| 467a0ef | `--seed 10 --duration 5m` | 70 | 344,073 |
| 0880ad3 | `--seed 11 --duration 3m --id-retention 10m --storage-nodes 4 --shards 8 --fault-time 1500ms` | 60 | 171,326 |
| d9228f8 | `--seed 11 --duration 4m` | 57 | 423,592 |
| d9228f8 | `--seed 12 --duration 4m --id-retention 10m --storage-nodes 4 --shards 8 --fault-time 1500ms` | 90 | 368,729 |

The first two runs used the audit before its first commit. The slowest recovery was 26 s, a rebuild after corruption under load.

## The audit can fail

`check_test.go` has a history for each anomaly. `--faults restore-all` is in the test suite and must give `stale-read`.
Entries of the mutation table were also built into the real nodes with `go build -overlay`, for one run of at most 15 s of traffic each:

| Mutation | Reported as |
|---|---|
| R1.refresh | `contractor-leak`, `partial-removal` |
| R4.readAt | `cycle`, `wrong-register`, `wrong-total` |
| R5.reread | `partial-removal`, `wrong-total` |
| R6.field | `wrong-total` |
| C1.committed | `wrong-count` |
| C3.guard | `cycle` |
| C9.unknown | `aborted-and-committed` |
| T2.afterIDs | `contractor-leak`, `uncommitted-predecessor` |
| T4.digest | `two-bodies` |
| T2.read, T2.commit, T2.foundCommitted | `cycle`, in runs with 8 rounds of idle trials |
| C2.refresh, C5.token, T2.settle | **Not detected.** Only the simulation covers these. |

Wrong guesses:

- **More load finds more.** Not for tokens. Every message carries a clock, so under load all shards agree, and a build that
  ignored the token of a read passed. Clocks differ only on an idle cluster after a takeover, as seen by new clients. The idle trials do that.
- **Small values exercise the store.** The first runs wrote too little to reach the log retention. One family now writes 720 KB values.
- **Mutating the nodes mutates the system.** The protocol's writer also runs inside the audit. Three mutations
  went undetected until the audit was built with the same overlay.

## Interface and bad input

Scripts made about 250 calls, commands and raw connections against `jubilee up`: each limit at and beyond its boundary, each error code,
forged tokens, exit codes, reopening after SIGKILL, and plaintext, foreign, oversized and forbidden frames on a storage port.
They confirmed the rows of the fault table in `docs/guarantees.md` for `--lost-nodes` and for two and three wiped disks. All 15 fuzz
targets ran for 20 s each without a failure.

| Finding | Cause | Fix and regression test |
|---|---|---|
| 48 concurrent requests of 3 MB raised a coordinator to 5.3 GB. | The byte limit counted encoded sizes, and an empty write grows about 30 times. | Large requests are decoded one at a time, and elements count toward the limit: 0.56 and 0.93 GB in two runs. `TestDecodedElementsCountTowardTheByteLimit`, `TestLargeRequestsAreDecodedOneAtATime` |
| A `Content-Length` of 1 TiB got no reply until the body arrived. | The refusal waited to discard 256 MiB. | `TestContentLengthBeyondDiscardLimitIsRefusedBeforeTheBody` |
| Exactly 16 MiB of keys and values, or 64 MiB in a reply, is refused. | The limits include an overhead per element. | Stated in `docs/api.md`, with the tolerance for future IDs. |
| Deleting one field and adding another is refused on an item with 100,000 fields. | The overflow check ignores deletions. | Stated in `docs/api.md`. |

Open:

- The flood above has bounded memory but is not refused quickly: its last reply took 23 s and 40 s in the two runs.
- 24 concurrent reads of 60 MiB raised each storage node by about 1 GB, and 20 of them timed out. Nothing bounds the sum of replies in progress.
- 700 idle unauthenticated connections to a storage port delayed a new connection by 5 s. Existing ones were served.
- A usage error repeats the unexpected command-line argument, which can be a value that the user meant to store.
- There is no `jubilee agent` command: agents run only inside storage nodes.
