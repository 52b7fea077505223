# Large commits that wait for a lock hold the budget that its holder needs

State: open. 0.5.0 has it too.

Found by a model testing the flow control. One client ran a closure of 2 s that writes 100 KB to a key, and put 1 MB in that key 20 times per second. Each closure failed with `ErrConflict` after 10 s.
Commits of 100 KB to other keys had a p95 of 4.7 s, and at 30 puts per second some were refused. With the puts on another client, 7 of 7 closures committed, and that p95 was 0.25 s.

**Cause, from reading.** A commit keeps its share of the client's budget for large commits while its Prepare waits for a lock. The closure's commit, which would release the lock, waits for that budget until its lease expires.

**Idea.** Let the commit of a closure that holds locks pass the budget. Release a share at a lock wait, without a sample of its duration.

**Test.** `TestReproduction/limits/lock-waiters-hold-large-commit-budget` is expected to fail.
