# A current voter was rebuilt after a restart during `accept-loss`

State: fixed.

- **Found** by a model testing history IDs and the bootstrap permit. It showed only in the simulation, and lost no write, but left one copy until the rebuild.
- **Cause.** After a restart, [R22](bug-accept-loss-original-disk.md) compared the last flushed entry, which the new leader could have truncated although the logs overlapped.
- **Fix.** The leader then reports the start of its log. A match there implies one at every earlier index. It costs nothing.
- **Test.** `TestSurvivorIsKeptIfTheLeaderHasTruncatedItsFlushedEntry`.
