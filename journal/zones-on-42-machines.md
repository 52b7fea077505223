# Three zones on 42 machines

A rehearsal of the test on 400 nodes. Latencies are p50/p99 in ms.

## Questions

One 32-core machine cannot answer these, because its packets cost almost nothing and its processes share their cores:

1. Tickets, the new pacing and asynchronous log writes were measured on one machine and in a model. With `GOMAXPROCS=2` that machine showed a loss against 0.4.0. Do they help on real two-core nodes with relays, at 750 transactions/s each?
2. Do 1,000 small clients still cost much more than 80 large ones, and where does a node's time go then?
3. Does one key take the 5,000 commits/s that it has at full scale?
4. What does the power loss of a whole zone cost under that load?
