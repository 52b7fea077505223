# A put near the item limit did not free a blocked key

State: fixed.

Found by a model testing overwrites of blocked keys. With an undecided field of 60 kB whose status shard was cut off, a valid put of 8.35 MB timed out.

**Cause.** The overflow check added every undecided version to the put, and then waited for its outcome.

**Fix.** The check of a put or delete omits the versions that it overwrites (G9). They can commit only below it, so they add no size, name or counter value to a later state.

**Cost.** None.

**Test.** `TestLimitCheckOfPutIgnoresOverwrittenVersions`.
