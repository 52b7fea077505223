# Repeated scans stopped every consumer of their shards

State: fixed.

Found by a model testing [the atomic units](bug-feed-card-precedes-removal.md), which had caused it. Eight consumers with a round trip of 30 ms repeated scans without `Follow`. A ninth followed, and got nothing for 18 to 20 s.

**Cause.** The first pause of each scan began at once, so it coincided with no other. Those pauses spent the agents' budget, which shortened all pauses. The follower took that for a slow network, and doubled its interval up to 17 s.

**Options.** Aligning every first pause would delay each lone scan by up to 24 barriers. Refusing short pauses in the agent would leave the budget to whoever asks most often.

**Fix (F11).** Agents report their spent budget. A first pause waits until at most a quarter is spent, or for the common multiple of the clock if that comes earlier.
A snapshot waits once until at most half is spent. With a quarter before every try, two consumers that repeated snapshots during faults waited up to 15 s.
Every other pause waits until it fits, and a shortened one [no longer changes the interval](bug-feed-stalls-after-short-pause.md).

**Cost.** While the budget is spent, a snapshot starts up to 5 s later.

**Tests.** `TestRepeatedScansLeaveTheBudgetToAFollower` and `TestSnapshotWaitsUntilTheShardsHaveRegainedTheirBudget`. On real processes, the follower now ends 32 units in 35 s, at most 1.6 s apart.
