# Review of the changes to released tests

It covers 1217076 to 4c80a26: every hunk that changes or removes a line of code in
`git diff --diff-filter=MD 1217076 4c80a26 -- '*_test.go' '*.test.ts' internal/verify .ci`. The reviewer, a model, wrote those of 6066e2b, fe22ff9, 2088174 and 4c80a26, so these four still need another review.

| Change | Verdict |
|---|---|
| The store's oracle skipped its checks of configurations, entries and leaders for a replica with any unverified peer | **Too wide; narrowed.** Configurations and leaders are checked again. |
| Congestion tests (3 nodes, all calls done); the oracle's session order, ordering of all writes of a key, and collection with future IDs or a full list; the audit's rotation without a wait; PostgreSQL before 17; `TestRacePreImageWaitsForCeiling`; `TestParseURL`; invalid import lines; drafts in the example | Stricter |
| An expired ID stays unknown in its session; a caller's own ID with a wrong token is unknown; exports have `id_horizon`; the example's cookies and keys | Follow changed behaviour, and are as exact |
| Format versions; the log's `size-` marker, which holds no data; sync records outside a demotion | Follow changed formats |
| `restore-all` runs `accept-loss` and opens new clients; the store's oracle accepts `errMemoryRollback` from the resumed process only | Justified: nodes and clients now detect these faults. The audit must still report the loss. |
| A read's condition on existence is checked by existence alone | Justified: a field write that it omits cannot change the answer. Commits keep the full check. |
| Deleted: tests of lease reads, of the bootstrap by agreement, of the key load report, and of V7 with its 3 mutations; `C3.expired` | The mechanisms are gone. Permits and `TestRealTimeOrderWhileTwoClocksStopInTurn` replace two of them. |
| A quiet client's first read may take 2 rounds | The cost of removing V7. Its second read must take 1. |
| `V1.ceiling`, `V1.loaded` and `C2.sharedWholeOnly` are redundant | Justified: stronger rules cover them, and have the mutations `V1.owner` and `C2.otherNames`. |
| The random simulation turns off the new early copies of Q9 | As strict as before, but only the latency model runs them. Its network duplicates messages. |
| Timeout of a mutation's test from 20 s to 5 min | As strict: a slow run is less likely to count as a detection. |
| Rebuild tests and the abandoned backup in virtual time; TypeScript fault tests connect before the fault | Same assertions. A new test has the lost first request. |
| Other mutation patterns, signatures and helpers | Mechanical |

No line of `.ci` was changed or removed, and no seed was replaced.
