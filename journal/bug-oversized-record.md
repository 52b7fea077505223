# A data record outgrew the store's limit

State: fixed.

Found by two models, testing the protocol and the backup tools. While clients replaced an item of 8 MiB, a backup left its key unwritable until the shard's leader changed.
A second key that had shared its batch was blocked too. Large deletions of absent fields had the same effect with no backup. Nothing was logged.

## Cause

1. A key with no undecided version admitted any write. A pin keeps committed versions from folding (S2), so the record reached 4 times 8 MiB.
2. The overlay of a chunked item is stored inline, and its deletions had no bound during a spill.
3. The store answered `ErrInvalidRequest`, and the agent repeated the whole batch forever.

## Fix

1. Committed versions count toward the 20 MiB. A write that does not fit waits for the pre-image.
2. An overlay that exceeds both the item and a chunk is replaced by the item itself. So the inline entries take about 10 MiB at most, and the record less than 32 MiB.
   That record refers to no chunk, like one before the first spill, and the agent keeps the chunks that it may use again (L3).
3. A refused batch was not executed, so its operations are submitted one by one. A refused data record is logged, fails the Prepares of its new versions, and is loaded again as after a mismatch.
   Any other refusal stops the agent, which is logged and replaced. So does one of a CAS whose earlier copy may still apply.

Cost: during a backup, a write of a very large item can wait for one store write.

## Tests

`TestWriteWaitsWhileUnfoldedVersionsFillRecord`, `TestDeletionsDuringSpillDoNotGrowRecord`, `TestRefusedRecordFailsOnlyItsOwnPrepare` and `TestRefusedGetStopsAgent`.
