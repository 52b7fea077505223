# 1,000 clients on 400 machines in three zones

## Questions

[Rehearsals on 42 machines](load-machines.md) keep a node's rate and links, but not these things, which only the full size has:

1. The hottest keys have their absolute rates, 5,000 commits/s each, while all other keys and the sequencer are loaded too. Do `boards` and `commits` hold 300,000/s from 1,000 clients?
2. A client has 39 cells instead of 6, and the slowest of 400 VMs is slower than the slowest of 42. What does that do to the failures and the p99, beside the null system with as many clients?
3. A zone is 133 nodes and 667 leaders. What do its loss, its return and its upgrade cost?
4. Does a cut-off shard stay contained while every client is replaced?
5. Where does twice the load stop?
