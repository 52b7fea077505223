# A start on an empty directory hid an old copy that was restored afterwards

State: fixed.

Found by a model testing recovery. Node 1 is down, and nodes 2 and 3 acknowledge writes and lose their disks. Node 2 reboots and starts empty, and is then restored from an old `cp -a` copy.
The shard served by itself, without 5 of 5 acknowledged writes.

**Cause.** Any sync record overrode the birth time. The empty replica stored the configuration that it learned, and so created a record that every copy satisfies.

**Fix.** A record is *incomplete* if the replica had not reached its floor and its disk was not proved current. It is complete again if it replaces a complete record and its position is no lower.
An incomplete record still exposes an old disk, but does not prevent the mark of a copy.

**Safety.** A log at the floor has every commit that the node acknowledged earlier, and later records cover later acknowledgments. So a complete record bounds all of them, as does any higher position.
The change only marks more copies, which only adds waiting.

**Test.** `TestSyncRecordFromBeforeACatchUpDoesNotConfirmACopy` fails without the fix. Three processes lost the writes in 1 of 1 runs before it, and in 0 of 4 after it, including a demoted node 1 and a first start on the same copy.

**Cost.** One unused bit of the record, which earlier programs ignore. Their records count as complete.
