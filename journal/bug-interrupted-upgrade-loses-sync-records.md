# An interrupted upgrade lost the sync records

State: fixed.

- **Found** by a model testing history IDs and the bootstrap permit. Two voters ended between the rename to format 5 and the opening of their logs. They then waited for the demoted third node.
- **Cause.** Only the process's memory held the format version of the records.
- **Fix.** A marker file precedes the rename, and is deleted after the records are rewritten. While it exists, either checksum is valid. The records of a [reverted upgrade](bug-upgrade-after-revert.md) are deleted before it is created.
- **Cost.** Three more syncs, once.
- **Test.** `TestInterruptedUpgradeKeepsSyncRecords`.
