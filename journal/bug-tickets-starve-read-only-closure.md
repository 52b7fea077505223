# Read-only closures restart until their deadline

State: open.

Found by models testing the transaction protocol and clusters of 2,000 shards. A closure read the latest 50 names of a growing list, and then their items, which were being edited. It needs up to 8 runs, and failed with `ErrConflict` after 10 s in these cases:

- 15 ms from the nodes, beside 3,000 commits/s of unrelated keys: 6 of 8 closures, after up to 79 runs.
- While its session committed a key that it never reads: 3 of 5, after up to 159 runs.

A closure of 200 changing keys timed out in 3 of 6 and 3 of 4 calls on 2,000 shards with 5% of the messages lost. On 20 shards it timed out once in 63 calls, with 3 to 5% lost.

**Suspected cause.** A restart counts toward V3 only if a validation found the change, and with tickets a round of N5 finds it first (`writer/read.go`). Later keys are fetched at the synchronized snapshot only while the whole session token is below it.
Each step of a synchronized round waits for every shard, and the round is canceled after 1 s (`agent/syncgroup.go`).

**Tried.** An experiment that also counted the restarts of ticket rounds had no failure in 36 closures of the first case. It is not in the product. No fix has been tried yet for the others. Idea: compare only the requested keys with the session's, and let a step proceed without late members that have no key.

**Tests.** `TestReproduction/history/tickets-starve-read-only-closure`, `TestReproduction/history/unrelated-session-calls-starve-closure` and `TestReproduction/size/read-only-closure-starves-under-loss` are expected to fail.
The figures are of 0.5.0. The last script needs an idle machine, and has not run on 0.5.1. On 0.5.1, the second showed the fault in one run, and the first in 2 of 2 alone. Beside two other scripts on four cores, the first needed only 19 runs and passed, so it runs alone.
