# One blocked field makes every page of its item unreadable

State: impossible.

Found by a model testing cut-off shards. While one member's write had an unreachable status shard, a page of other members failed. So did a read with `RequireKeyExists` on the list.

**Cause.** Both selections returned the item's version, which is its largest commitTs, and so refreshed every write.

**Fixed parts.** A read evaluates conditions on existence without the version. A page or the metadata is served once any write of the item has committed above the blocked version's maxCommitTs,
as the next write does (C2): the version is then the same for both outcomes. The page must not reach the blocked name, even if every undecided deletion commits.

`ScanEntries` and read-write closures return no version with a page, so their pages need no later write. On real processes both were served 1.6 s after the key's nodes started, and had failed before.
A restarted closure gives up its prefetch of the whole item if that is blocked.

**Impossible part.** Other pages have the version. Let the blocked write W be the item's last. In one execution its status shard commits W and acknowledges it with version V, and is cut off, as is the writer, before any Resolve arrives. In another,
both are cut off before the commit. The reachable nodes have received the same messages. The page must have version V in the first (P1), and the earlier version in the second (P2). So it fails, naming the shard. A read of named fields works.

**Tests.** `TestExistenceIsReadableBesideBlockedField`, `TestPageIsReadableBesideBlockedFieldAfterLaterWrite`, `TestPagesWithoutVersionAreReadableBesideBlockedField`, the simulation's profile `blocked-pages`, and `TestPageIsReadableBesideBlockedField`, which is expected to fail.
