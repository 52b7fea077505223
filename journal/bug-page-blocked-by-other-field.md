# One blocked field makes every page of its item unreadable

State: open after an attempt.

Found by a model testing cut-off shards. While one member's write had an unreachable status shard, a page of other members failed. So did a read with `RequireKeyExists` on the list.

**Cause.** Both selections return the item's version, which depends on the outcome of every write.

**Attempt.** A read now evaluates conditions on existence without the version, so those are served. The simulation's oracle checks them as it does the existence in a read of named fields.

**Still open.** A page returns an exact version, which callers can compare between pages. It could be served only with a version that may be outdated, so it still fails, naming the shard. A read of named fields works.

**Tests.** `TestExistenceIsReadableBesideBlockedField`, and `TestPageIsReadableBesideBlockedField`, which is expected to fail.
