# Review of the fixes of watches, sessions, refusals and synchronized rounds

A model that wrote none of it read the changes from 398f0573 to 0fbc5396, and tested them on real processes. The machine was busy, so times are rough.

## Defects

1. **A TypeScript watch stayed silent behind an isolated coordinator** for all 45 s, in 4 of 4 runs, if its client opened other watches. Without those it reported after 8.9 s.
   Each GOAWAY opens all streams again without a report, and a new stream has the whole 10 s again. A stream that replaces a discarded snapshot has the same flaw, and reported after up to 12.3 s. Open at 0fbc5396.
2. **The turns of W6 starved a shared selection.** Beside 1,000 named watches, 100 watches of the whole item were up to 29 s old after 30 s, against 1.0 s in 0.5.0. With 6fedd9f2 that is 1.0 s again.
3. **A stream that meets a GOAWAY reports a false interruption** (`REFUSED_STREAM`): 5 in 60 s with a connection age of 2 s and no fault. The next snapshot ends it. Streams are now opened more often. Open, and minor.

## Arguments

| Clause | Verdict |
|---|---|
| W2: one invalidation per undecidedAtTs | Holds. A failed read invalidates its watch again, and a later registration reads anyway. |
| W6: a report is followed by a snapshot | Holds. An interruption discards the digest, and the batch number excludes an overtaken report. |
| W7: under 10 s for one fault | Holds for one stream: at most 9.0 s with one session per watch. **False across a reopened stream** (defect 1). |
| W7: session order in TypeScript | Holds. A call that overlaps the first read of a stream is not ordered with it. The journal says so, and the client's README does not. |
| A session belongs to one cluster | Holds. A TypeScript session that merges a newer token of the new cluster loses the refusal, by the documented rule for merged tokens. |
| A session in a later history (9b4aeaff) | No counterexample. Its clause for outside stores was only read. |
| T2: reported aborts | Holds by reading. Go checks before each attempt, and aborts a caller's ID before it reports. TypeScript checks only before the first. No new process test was run. |
| C15: bounds, and closures | Holds. A closure's retraction keeps its locks in Go, so the repeated read ends. |
| C15: "they held at the refusal" | Holds only for conditions that came from an earlier read. Another condition of a one-shot commit may have become true after the refusal. The limit was still violated, and nothing is written. |
| V5: the root, the backoff and the pause interval | They change only times and the choice of a member, on which the safety argument does not rely. An interval is at most half of a round's timeout. |

## What ran

- **Watches.** 180 TypeScript watches on 5 nodes, in 7 runs with about 250,000 results: cut-off shards after 20% loss, paused and killed nodes, a paused majority, a paused coordinator and one-way cuts.
  One run had nodes of 0.5.0, and one had its coordinators. No result went backward or missed its session's write, and no wake-up was lost. 5 reports came later than 10.5 s, all in runs with shared sessions.
- **Cost of reopening.** 1,000 watches of a session that commits every 20 ms opened 3,964 streams for 11,000 results. Node.js took 11.8 s of CPU time, against 4.0 s with 0.5.0. An idle session costs the same as before.
- **Restores.** Into a new cluster, and into the bootstrapped one, every form of commit was refused in TypeScript and HTTP, and watches reported and continued. Before 9b4aeaff, the second case accepted them all.
- **`accept-loss`.** 30 of 30 tokens of discarded commits were refused, and 240 of 240 of surviving ones, from four periods between restarts, were accepted. That held for an idle and for a restarted coordinator.
- **Refusals.** Closures with a true bound, full item or overflow beside up to 3,000 writes/s ended in at most 3 runs, with the right class.
  1,848 random commits and retries, sent to both this release and 0.5.0, succeeded in the same cases. They differed only in which of two true failures was reported.
- **Synchronized rounds.** Reads of 6 hot keys under 2 to 5% loss and delays of up to 80 ms showed no violation of real-time order, and the slowest took under 6 s.
  With 5% loss and 20 ms, three runs each had medians of about 0.3 s here and in 0.5.0. In one earlier run the throttle refused nearly all calls, and so it did once with the change reverted. It does in both releases from 60 ms on.
- **Earlier reproductions.** 15 of 17 pass. `watch-recipe-ends-at-outage` and `referenced-read-never-ends` still fail, the latter also with the change of V5 reverted.

## Released tests

No released test of the root package, the TypeScript client, the examples, `internal/client`, the coordinator, the writer or the watch package was removed or weakened.

| Edit | Verdict |
|---|---|
| `TestClientAndCoordinatorFollowRestoreIntoNewCluster` | Stricter. It expected the bug. It now requires the refusal, and the same conditional commit through the same client, and keeps the coordinator's check. It passes. |
| `TestSnapshotAndTransactionsLeaveNoGap` | The release of a complete snapshot is now required after 60 s, not at once. That is the intended lease, and a new assertion covers its first 25 s. |
| `TestAbandonedSnapshotsLeaveAPinForBackupsAndExpire` | As strict. It matches the new text of the same refusal, which includes the count. |
| `TestCutOffCoordinatorGeneratesNoIDFromItsOwnClock`, and the helper `startWatch` | As strict. Only arguments have changed. |
| `TestRecipeMigrationResumesAndKeepsAConcurrentEdit` | Stricter. |
| `TestOverlappingCommandsLoseNoSessionState`, in the command line | Narrower: it compares the first element of the tokens. The others now name unknown commits, which differ by design. |
| The two tests of `accept-loss` on outside stores | Stricter. They add a refusal. |

All other edits there add tests or imports. The Go tests of these packages passed at fcf1c7f7. At 0fbc5396 the coordinator's tests failed in most runs, because a large commit had no result within 60 s.
That came with c8885e48, and two runs pass with 1a763964. The TypeScript suite was not run.
