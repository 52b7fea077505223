# A successor that missed the counts of batches served a lost write

State: fixed.

- **Found by** a model testing outside stores.
- **Trigger.** An outside store loses its last 0.2 s of writes as their agent dies, and the successor was down meanwhile.
- **Symptom.** It served old data, although a third agent knew of the writes. That happened in 6 of 13 asynchronous failovers of PostgreSQL.
- **Cause.** Only the winner of the lease compared [its counts](bug-outside-store-rollback-undetected.md#counts-at-the-other-candidates) with the store.

## Fix

A lease expires after five polls without a renewal. After two, each candidate does both of these:

- It sends all counts that it knows to the other candidates, in every poll. This works if it cannot reach the store.
- It compares its counts with the store, and marks the lease if one is lower. This works if it cannot reach the successor. It repeats the comparison when it sees a new term.

A comparison on a new term alone would let the successor serve for a poll first.

**Safety.** A count is sent only after the store has acknowledged it, and a counter never decreases. So a read that begins later finds at least that count, whoever relayed it.
Counts from a state file are relayed only once the store has been found to contain them, since they may precede an accepted loss.

On real processes, with the shard's rows set back as in that entry, the successor served the old value in 3 of 3 runs before, and in 0 of 3 after. Without the loss it served the new one in 3 of 3.

**Cost:** one read per candidate in a takeover, and 20 bytes per counter and poll while a lease is overdue.

**Tests:** `missedcounts_test.go` in `internal/cluster/lease`, and the mutations `lease.*`.
