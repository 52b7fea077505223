# On an outside store, restore points can lack the commits after a return to a copy

State: fixed.

Found by a model testing the operator's tools of 0.5.1. Agents on PostgreSQL ran for 15 s without a commit after their table was copied, and then returned to that copy. They took writes, and restarted once more before the continuous backup did.
The backup saw no gap, and `verify-backup` succeeded. Its later points had a card but not the earlier removal, in 5 of 5 runs. Without the further restart, and on the bundled store, it saw the gap.

**Cause.** The clocks return to below the last mark, which only rule B10 notices. It needs the records of past leaders, but agent nodes store none (`answerLeaderQuery`). So a lease that began at a higher term and write count passes. A session token of the abandoned run passed too, in one run.

| Option | Assessment |
|---|---|
| Agents store each term of a lease, as leaders do | It would cover tokens too. But it adds a write to each takeover, and a rule for a record that a crash has prevented. |
| **The witness of F13** | Chosen. Every store has it, and a backup's cluster has a feed. |

**Fix.** Rule B10. A mark names the owner that answered `ADVANCE` on each shard, and so had stored a ceiling at or above the mark. When another owner answers the later probe, the leader asks it for the past owners.

**Safety.** An owner issues timestamps only above the ceiling that it takes over. If the witness is still the owner, or is listed with a ceiling at or above the mark, no later commit is therefore at or below the mark.
A copy from before that ceiling lists its own last owner below the mark, and not the witness with that ceiling, until 32 takeovers displace that entry. A cursor then passes. A mark does not, since a false gap costs only a base.

**Cost.** A number per shard in a mark, and one request per mark and moved shard. A shard with over 32 takeovers between a mark and its check starts a new base, without any rollback.

**Limits.** Marks of 0.5.0 have no witness, and agents of 0.5.0 drop the list. [Both now cause a gap](bug-old-mark-misses-rollback.md). A session token on an outside store still needs the key rotation that the manual prescribes after a return to a copy.

**Measured.** The earlier build lost the removal in 1 of 3 runs on a loaded machine; a position can also expose the return. The fixed one kept it in 6 of 6.

**Tests.** `TestReturnToACopyIsAGapAfterAnyNumberOfTakeovers`, with the mutations `B10.witness` and `B10.truncatedOwners`. `TestReproduction/upgrades/point-lacks-commits-after-rollback` repeats the case on real processes.
