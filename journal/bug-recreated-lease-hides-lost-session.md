# A session continued if an agent without its state file had marked a recreated lease

State: fixed.

Found by a model that reviewed the [recreation of missing shards](bug-missing-shard-cannot-be-accepted.md). After one accepted loss, a cluster lost its PostgreSQL table. One agent without its state file started 15 s before the others.
After `accept-loss --store`, the session of a lost removal posted a card, in 2 of 2 runs. With that file, it was refused.

**Cause.** That agent had number 0, so its marks raised the write count before the others recorded the halt of the session's history. The record's last term should then have contradicted the session. But a recreated lease has term 0, which means "unknown" there.

**Fix.** A halt record has a last term of at least 1.

**Safety.** A lease with term 0 has had no holder, so its store contains no position. The value 1 contradicts every position of a later history. For history 0, the record from the lease's creation has count 0.

**Cost.** None.

**Tests.** `TestRecreatedLeaseContradictsPositionsThatItsMarksHaveOvertaken` detects the mutation `history.recreatedTerm`. `TestReproduction/upgrades/recreated-lease-hides-lost-session` passed 2 of 2 runs with the fix.
