# The overload of 1,000 clients, on 42 machines

## Questions

[400 nodes collapsed](400-nodes-with-1000-clients.md) under 1,008 clients, and 42 machines reproduce that once four keys have their rates of the full size. One machine cannot answer these, because its packets cost almost nothing:

1. What is the highest rate that 1,005 clients hold, and what do the hot keys' nodes do in the seconds before the collapse?
2. Does the list alone cause it, or the cards? Does an existing tuning value prevent it?
3. What does each proposed change gain by itself?
4. Does a build that holds the load also hold a cut shard, a zone's loss and an upgrade?
