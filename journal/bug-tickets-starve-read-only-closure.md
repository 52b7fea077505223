# Read-only closures restarted until their deadline

State: fixed.

Found by models testing the transaction protocol and clusters of 2,000 shards. A closure read the latest 50 names of a growing list, and then their items, which were being edited. It failed with `ErrConflict` after 10 s in these cases:

- 15 ms from the nodes, beside 3,000 commits/s of unrelated keys: 6 of 8 closures, after up to 79 runs.
- While its session committed a key that it never reads: 3 of 5, after up to 159 runs.

A closure of 200 changing keys timed out in 3 of 6 and 3 of 4 calls on 2,000 shards with 5% of the messages lost.

**Causes.**

1. A restart counted toward V3 only if a validation found the change. With tickets, a round of N5 finds it first.
2. Later keys were fetched at the synchronized snapshot only while the whole session token was below it.
3. A synchronized run can always fail, and under loss it nearly always does.
4. The replies of a synchronized round counted as latency samples. Each lost message then cost 1 to 2 s.

**Fix.** Every restart for a changed key counts. Only the session's observations of the requested keys keep a run from its snapshot. A run with shared locks follows two synchronized ones, or replaces them (R9). Members are no samples.
[bounded-reads.md](bounded-reads.md) has the design, the safety argument, what failed and the cost. The first two scripts then had no failure in three runs each (128 and 241 closures), with at most 5 runs of a closure.

The third ran on four cores of a shared machine. Three runs passed, with 46 results and [one timeout](bug-wide-closure-is-slow-under-loss.md).
In another, a compiler shared those cores. It had 3 results and 5 failures under loss, four of them refusals for overload. It has not run on an idle machine.

**Tests.** `escalation_test.go` in the simulation, the checks `read-progress` of the simulation and the audit, and the mutations of R9 and V3.
`TestReproduction/history/tickets-starve-read-only-closure`, `TestReproduction/history/unrelated-session-calls-starve-closure` and `TestReproduction/size/read-only-closure-starves-under-loss` run on request.
