# Bugs in the agent and the writer that the simulation found

Seed numbers change with every edit of the simulator, so each bug has a scripted test in
`internal/verify/simulation/regression_test.go`.

## 1. A read missed an acknowledged write (P1, P2)

Found by 4 of the first 60,000 seeds, as `snapshot`. Fixed in cbce09b.

1. T commits. The old owner's CAS that folds T's version is delayed.
2. A new owner's Get for a read returns the record with the unresolved version. The result is slow.
3. The old CAS lands. The new owner's first scan sees a clean record, so it does not wait for the key, and settledTs advances.
4. The Get's result arrives. Its version is now below settledTs and unlisted, so G6 drops it as the work of a delayed CAS.
5. The CAS that removes it fails and the key is reloaded, but the read has already been answered from memory.

Cause: G6 compared a record with a settledTs that was newer than the record. A linearizable Get has the same problem.

Two fixes were possible. Repeating a load that overlaps the end of the first scan is cheaper, but needs every relaxed Get
to be at least as new as an earlier scan, which the store contract does not clearly promise. The chosen fix removes such
versions with a CAS before the key is installed, so the CAS validates the record. It costs nothing on other loads.

Test: `TestLoadThatOverlapsFirstScanKeepsCommittedVersion`; mutation `G6.casFirst`.

## 2. An agent without a cluster time set writers' ID clocks to 1970

Seen in the trace of a seed that failed for another reason: a transaction ID with the time 409 ms. Fixed in 9746764.

The time for new IDs was the larger of the cluster time and idHorizon plus the retention period. While an agent has no
cluster time that is stale, and on a new cluster it is the retention period itself. Writers took it as a correction, and
their next IDs were refused as expired. The agent now reports 0, which writers ignore.

Test: `TestAgentWithoutClusterTimeLeavesIDClockAlone`.

## 3. A read could restart forever inside one Flush (hardening)

Only mutated builds reached this. If the clock is below a key's oldest state, a read restarted at once with a timestamp
higher by 1, and appended to the run queue each time: over 1 GB a second. The restart now moves the clock up first. No
test fails without this unless another rule is broken too; with `T1.outcome` applied it is the difference between a
reported violation and a process that runs out of memory.

## Observed, and left as it is

- An after-transaction ID from the future fails the commit with "aborted or expired", although that ID may commit later.
  Refusing is safe; only the text is imprecise.
- An agent that has no cluster time accepts IDs from the future. Their status records stay until that time.
- A key stays blocked during a partition if its agent loaded an unresolved version and an earlier owner's delayed CAS then
  resolved it in the store. The agent does not read a key again while it has versions.
- If the store reports every applied CAS as timed out, a Prepare never finishes: the retry mismatches, the key is reloaded,
  and a repeated Prepare always writes. One CAS that is reported correctly ends this.

## A token that arrives during a transaction (the oracle was wrong)

One of 1,000,000 seeds on 9925b23 reported a violation: `--seed 60550 --profile sessions`. A session received another session's token between two reads of one
transaction. The second read omitted a write whose commitTs was below that token. The write committed 3.7 ms after the read had started, and the token was older still, so the write
was not in the token's causal past. The oracle had taken every smaller timestamp for a dependency, which holds only where the token has set the snapshot: at a transaction's first read.
The first release behaves the same.

| Option | Verdict |
|---|---|
| Raise the snapshot to the token at every read | Rejected by reasoning. In a session that several goroutines share, each read would fetch all earlier keys again, and restart if one had changed. No guarantee would be gained. |
| Require of a later read all writes up to the first read's token, and those up to a later token that had committed before the read started | Chosen. Every causal dependency of that token is among them. |

A review confirmed this by logging the merges: the token arrived at 52.698 ms, between reads that started at 51.638 and 53.624 ms, and the write committed at 57.337 ms.
It also found a second precondition: the seed drops every message clock, a fault that production does not have. A Read carries the session token as its clock, which forces
undecided writes above it. The weaker rule therefore applies only to seeds that drop clocks; all others keep the original one. `late_token_test.go` covers both.

The review also showed that after a restart a key is fetched with the run's first read, so a later first `GetItem` of it misses what the session committed in between.
That is one consistent snapshot, like a repeated read, and docs/guarantees.md now says so.

The oracle remains stricter than the guarantees in one case, which a script reproduced. Without message clocks, a later read omits a write whose commit CAS
the store has applied but not yet reported. Nobody can have observed that write, yet the oracle reports it if it is below a later token.
