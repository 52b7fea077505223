# One slow status shard delayed every write of a hot list

State: fixed.

Found by a model testing recent fixes. A list took 1,000 field writes per second under IDs of all shards, and the messages of another node were delayed by up to 40 ms.
The writes with healthy status shards had a median of 100 ms, against 7 ms in release 1217076.

**Cause.** Since [a field write must change the item's version](bug-version-not-advanced.md), each Prepare waited for the status of every undecided version of its key (C2). One was always on the slow shard.

**Fix.** The slow commit waits instead (C12). An agent whose queries to a shard are slow requires that shard to announce its commitTs before the commit point, and does not wait for such versions. The median is now 3 ms.
Moving the clock to each version's maxCommitTs would need no message, but would expire the guards and commit windows of all shards continuously.

**Safety.** C2 needs a clock at or above the commitTs of each version that was committed when a Prepare arrived.

1. The requirement is set when the version is created, and every reply for it carries it. A version that is loaded again loses it, and is refreshed. A delegated attempt never has it.
2. So the Commit names the shard, unless it used the reply of a later owner. This agent then fails the ownership check of any Prepare that arrives afterwards.
3. Before the commit CAS, an agent of the shard has stored a ceiling at or above commitTs, and moved its clock there. Later owners start above that ceiling.
4. To the other rules, the wait is a slow commit CAS. Its timeout aborts an attempt for which this agent has sent no such CAS.

**Cost.** Those commits take one more round trip: 211 ms instead of 192. Writes still wait until the first slow query has been answered. If announcements are lost, up to three attempts are aborted after 1 s each.

**Tests.** `announcement_test.go`, the simulation's profile `announcements`, and the mutations of C12.
