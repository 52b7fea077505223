# A session continued on a recreated store that reused the number of its history

State: fixed.

Found by a model that reviewed the [recreation of missing shards](bug-missing-shard-cannot-be-accepted.md). After one accepted loss, a cluster lost its PostgreSQL table and all state files, and accepted that loss too.
After two more restarts, the session of a lost removal posted a card, in 2 of 2 runs. With the state files, it was refused.

**Cause.** Nothing remembered the earlier acceptance number, so the new history got the same one. No halt then lies between the session's term and the current one, and only the write counts were compared.

**Fix.** After any acceptance, the answer to a leader query states the process of the queried term, also without a halt. A number from the clock was rejected, since no promise may depend on one.

**Safety.** A term of one history has one process, so an intact position is never refused. Every term of a recreated store has a process that started after the loss. A position whose term has not been reached is refused as before.

**Cost.** One or two reads per leader query, in a cluster that has accepted a loss.

**Limits.** The client cannot tell this case from old copies of the disks. So the session's calls fail as unavailable, with the advice to start a new session, instead of with `ErrInvalidToken`.

**Tests.** `TestRecreatedStoreWithAReusedNumberContradictsEarlierPositions` detects the mutations `history.reusedNumber` and `history.countWithoutHalt`. `TestReproduction/upgrades/recreated-store-reuses-history` passed 2 of 2 runs with the fix.
