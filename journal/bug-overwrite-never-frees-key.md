# Overwrites filled a blocked key instead of freeing it

State: fixed.

Found by a model testing the protocol. While a status shard was cut off, overwrites of four blocked fields left the key unreadable. After about 1,000 of them every write failed, even a put.

| Cause | Fix |
|---|---|
| One write had to overwrite the blockers of all earlier committed versions, also on other fields. | It must overwrite only those that keep it from folding, directly or through overlapping committed versions. It is still folded in the step that drops them (G9). |
| A committed version that added to a blocked counter and set a field kept all later writes of that field from folding. | When the key is half full, such a version is split by name into two with the same commitTs. Operations on different names commute, so every state is unchanged. |
| Blocked versions could take all capacity, which only a further write can free. | The limit on the number of versions doubles while the oldest one is blocked. |

Both original cases now commit 3,000 of 3,000 writes. The cost is a record of up to 2,048 versions during a cut; its limit in bytes is unchanged.

**Tests.** `TestFieldWritesUnblockSeveralFields`, `TestWritesBehindBlockedAdditionDoNotFillKey` and `TestPutUnblocksKeyThatIsFullOfBlockedVersions`.
