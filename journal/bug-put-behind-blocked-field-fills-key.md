# A put behind a blocked field let other writes fill the key

State: fixed.

Found by a model testing cut-off shards. A put committed below the maxCommitTs of an undecided field write, whose status shard was then cut off. After 2,046 writes of other fields, every write of the key failed, even a put or delete.

| Cause | Fix |
|---|---|
| The put could not be folded, and all later writes overlap it. | In a key that is half full, the put absorbs the committed versions that nothing else blocks (G4). |
| A full key also refused the write that would free it. | A put or delete that overwrites all undecided versions passes the version limit, and has 64 KiB beyond the limit in bytes (G9). |

**Cost.** During the cut, each write of such a key stores the whole item. A merge forgets the key's older states, so a read of them starts again. A put that exceeds the remaining bytes needs a delete first.

**Tests.** `TestOverwritesFreeRandomMixtures` and `TestPutUnblocksKeyAtDoubledVersionLimit`; the mutations `G4.merge*` and `G9.capacity`.
