# A cut-off shard made healthy keys count as overloaded

State: fixed.

Found by a model tracing the refusals that remained after [an earlier fix](bug-locks-held-for-cut-shard.md). Closures used 70% of the capacity of a board, and a fifth of them also needed a cut-off shard.
In the latency model, up to 111 of the others were refused at the cut, and 97 to 463 at its end.

**Causes.** Rule Q6 takes a growing queue for overload, unless no lock ends.

- Until the shard counts as down, its closures hold the board for whole leases. Each expiry counted as work done.
- At the return, their backlog has the highest priority. Newer closures wait behind it, and meanwhile hold their other keys, whose queues grow too.

**Fix.** An interval counts as a stall if stalled locks were the only ones that ended, or took most of it. A lock is stalled if it was interrupted, or if its call was parked or waited behind one that was.
An agent cannot see the last two, so messages carry them. The model then refused no call at 46 rates from 76 to 747 per second.

On real processes, healthy closures failed in 3 of 18 runs, against 5 of 18 before. That machine was overloaded and the capacity of the key varied threefold between runs, so they prove little.

**Cost.** The healthy closures wait for the backlog instead: up to 1.5 s in the model, after a cut of 10 s. A real overload of the key is detected only after that backlog.

**Test.** `TestCutOffShardCausesNoRefusalOnAHealthyKey`, with three mutations.
