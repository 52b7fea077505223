# A shortened last log segment counted as a torn write

State: fixed.

Found by a model testing the operator's procedures. After the last segment was cut to 64 KiB on two nodes while the third lagged, the shards served 27 of 61 keys.

**Cause.** Only a later frame shows that a frame had been synced, and the cut removes those too.

**Fix.** The name of an empty file states the size that the active segment's file had at a sync. No crash shortens a file below that, so a shorter one is corrupt.
The marker is not synced, since an older one is true too. A directory without one opens as before.

**Cost.** One rename after each sync that grows the file, and none within a reused file. After a power loss, the marker can be some seconds old.
A tail that is overwritten in place still looks like an old copy of the disk.

**Test.** `TestTruncatedLastSegmentIsCorrupt`.
