# A read of two large, busy lists transferred them 14 times

State: fixed.

Found by a model testing slow links. Two lists of 4 MB took 20 writes per second each. At 100 Mbit/s, half of the reads of both timed out, and the others took 14 rounds.

**Cause.** Any write during a round causes a validation (V2). That transferred the whole items again, and so was as long as the round before it.

**Fix.** A further read of a whole item names the validUntilTs of the reader's copy, at which that copy is exact. If the undo log reaches that timestamp and no put or delete has followed, the reply has only
the entries written since. Timestamps and originTs are computed as before. The simulation checks each such reply against the true state. The original reads take 3 to 5 rounds and at most 1.3 s.

**Limit.** A transfer that outlasts the retained history, about 1 s, is still repeated whole. The fix adds two wire fields.

**Test.** `TestReadOfLargeBusyListsTransfersThemOnce`.
