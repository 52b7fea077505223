# An old copy that one agent had marked hid the loss of later writes

State: fixed.

Found by a model testing the [acceptance of a loss in any start order](bug-absent-agent-blocks-loss-acceptance.md), which caused it. Agent 3 reported an old copy of the store.
Agents 1 and 2 then served the complete store. When the store returned to that copy, all three served it without a report, and an acknowledged key was absent.

Any mark above an agent's saved history ID discarded its saved positions and counts, also those from after the mark.

A mark's ID is its time. The state file now has the time of the agent's last result from each shard, and only a later mark discards that state.
Without clocks, this execution equals one in which agents 1 and 2 wrote before the mark and missed its report.

**Cost:** an agent whose clock was ahead can report an accepted loss once more. A mark from a clock that is ahead covers the writes until that time.

Test: `TestEarlierMarkAcceptsNoLossOfLaterWrites` in `internal/cluster/lease`.

Since 0.5.0, [an explicit command](bug-restart-accepts-loss.md) replaces the acceptance by a restart. That entry lists the rules, tests and mutations that changed.
