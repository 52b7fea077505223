# Review of unknown commits in tokens, the full store, and the service time

A model that wrote none of it read these rules against the code of commit 5f0be321, and ran real processes of that commit and of 0.5.0.
It found no wrong read, lost commit or leak. It found five regressions, one of which deletes unread changes.

## Tokens (T2)

| Clause | Verdict |
|---|---|
| Export | Holds, by reading. The IDs are read under the session's mutex, before the timestamp. |
| Removal | **False in three cases.** The tokens of an API watch repeat a committed ID for ever, so 10 of 10 posts failed after its expiry (`watch-token-repeats-unknown-commit`). The token of `out_of_range` names that ID (`token-keeps-out-of-range-id`). Seven expired IDs fail seven commits, not one. |
| Size | Holds. Eight IDs became six and the constant one. |
| Authentication | Holds for real IDs: 600 altered bits and three substituted IDs were refused, and aborted nothing. A read-only credential may call `Settle`, so the second key gives it nothing more. |
| "Fails only the forger's commit" | **False** for a session that outlasts a request. All its commits fail until a waiver (`unsigned-token-blocks-long-session`). An honest expired ID does the same. |
| Earlier releases | Hold for TypeScript of 0.5.0. Its `runTransaction` takes the new failure for a conflict, and commits, so it gains no protection. Coordinators and Go programs of 0.5.0 were not run with the new tokens. |
| Safety | The induction holds within one release. It needs a further premise: no session of the chain is of an earlier release, and no TypeScript client got its last key from such a coordinator. |

In 45 cases, a token went from TypeScript of either release or HTTP to a commit or closure of each, with an aborted, committed or expired ID. Each chain ended with a commit after at most one failure.
The board of 0.5.0, unchanged on the new library, fails six of its tests. The changelog must tell those who copied it to waive before they export.

## A full store (O8, S6)

| Clause | Verdict |
|---|---|
| A delayed Prepare has no state | Holds. It waits before it pins its keys. |
| A dropped CAS never applies | Holds. Only etcd's check before the queue returns `kv.ErrNoSpace`. Its later check does not, the guard removes it after an executed batch, and `isRepeated` is never cleared. |
| A dropped prepare record | Holds. If it was never stored, it is deleted with version 0, which every store accepts. |
| Large writes start one at a time | Safe. 100 delayed calls on the same four keys all committed within 2.7 s, against 1.0 s in 0.5.0. |
| The count of stalled writes | By reading, `handleRefusal` omits `endStall`. A write that gets `kv.ErrNoSpace` for 500 ms and then `kv.ErrInvalidRequest` would stop its shard's commits until a takeover. No trigger was found with etcd. |
| Feeds and pins yield to a full store | **Not acceptable.** etcd's history alone satisfies the rule. A feed of 2 kB lost its unread changes while 1,800 of 1,800 calls committed (`etcd-history-erases-small-feed`), and no backup completed (`etcd-history-restarts-backup`). 0.5.0 passes both. |

A checker ran transactions on 12 hot items of up to 1.8 MB. Four runs used an etcd that was full much of the time, and one the bundled store, with 26 kills and 33 pauses in all.
It found no violation in 13,532 commits, 496 reads, 215 snapshots of a feed of one prefix, and 59 exports beside them. The feed had every committed write once.

## Service time, pins and the purge (F7 to F9, S6, S11)

| Clause | Verdict |
|---|---|
| No clock shortens a retention or lease | Holds, by reading: the step is the least of three, and the condition on the logical clock remains. No clock was made to jump. A retention of 20 s lasted 26 s across a killed node. |
| Nothing is kept for ever | Holds for an idle shard, which skips no collection while it has a feed or pin. By reading, a shard that changes its owner more than once a minute never completes a purge beside a continuous backup. |
| A pin keeps only its feed's keys | Holds. Scans and renewals check the feed's ID, and a deleted feed's pin serves nothing. |
| A purge ends only the pins that keep replaced data | Holds. Beside two stuck consumers, none of 10 deleted values and fields stayed in any file. The consumer with changed keys expired, and the other completed. A killed export did not block the next purge. |

## Released tests

`git diff 398f0573 HEAD` removes or changes no line of a test in `internal/protocol/agent`, `feedlog`, `token`, `internal/cluster/clustertime`, `lease`, `kv/etcd` or `examples/board`.
Six files there have only additions. The new fault of the harness in `candidate_test.go` is off by default. The unit tests of these packages pass; those of `kv/etcd` were not run.

| Edit of af0edc2b, e383047c or f327da57 | Verdict |
|---|---|
| `TestOverlappingCommandsLoseNoSessionState` compares only the first element | As strict. The tokens now differ by their IDs, which it still compares. It still requires exactly one token file. |
| `TestCutOffCoordinatorGeneratesNoIDFromItsOwnClock` passes a header | As strict. |
| `mergedtoken_test.go` | Only an addition. |
| The audit's `commitAfterUnknownOutcome` | The same check. Half of its cases now use the token instead of the session, so the earlier case is half as frequent. |
