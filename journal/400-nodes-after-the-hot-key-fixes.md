# 400 machines again, after the fixes for hot keys

## Questions

[The first run with 1,000 clients](400-nodes-with-1000-clients.md) collapsed, and so left these questions open. [42 machines](hot-keys-on-42-machines.md) now hold the same hot keys, but have neither 39 cells nor the slowest of 400 VMs.

1. Do `boards` and `commits` now hold 300,000/s from 1,000 clients? If not, which rate do they hold?
2. Does this code still hold 300,000/s from few clients, as f85980f did?
3. What do a cut-off shard, the loss of a zone and an upgrade cost at a rate that holds?
