# A commit that fits its item was refused

State: fixed.

Found by a model auditing the limits. Deleting one field and adding another was refused on an item with 100,000 fields.

**Cause.** The overflow check summed what writes add, and ignored what they free.

**Fix.** A second bound sums each write's net growth, at least 0, since any write may abort. Freed space in a name counts for one write only, and for none
if another write can set that name afterwards. That includes a committed version that an undecided one may precede. The smaller bound applies.
A write that only deletes fields is always admitted. The limits on a record's versions are unchanged.

On real processes with a full item, 20 of 20 swaps commit, against 0 before. So do 16 of 16 concurrent swaps of different fields, and 1 of 16 that delete the same field.

**Cost.** One more pass over the pending writes, only where the check would have refused. It is still an upper bound if concurrent writes share a field.

**Tests.** `TestCheckLimits`, `TestPendingDeletionMayPrecedeAnAppliedWrite`, and `TestAdmittedWritesFitInEveryOrder`, which tries every subset and order.
