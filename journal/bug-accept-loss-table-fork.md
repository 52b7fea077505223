# An abandoned placement table replaced the current one

State: fixed.

- **Found** by a model testing recovery. A node that returned after `accept-loss` reverted an address change. In another run it removed two added nodes from the table, and no shard served.
- **Cause.** Tables are ordered by version, and after a loss of shard 0 the versions were counted again from the survivor's.
- **Fix.** The controller stores no version below the [history ID](bug-accept-loss-original-disk.md) of shard 0, and raises the version as soon as it leads. IDs differ by at least 2^20.
- **Cost.** Versions have 16 digits after such a command.
- **Test.** `TestTableOfAnEarlierHistoryDoesNotRevertAChange`.
