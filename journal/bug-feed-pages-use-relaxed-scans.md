# Feed pages bypassed the checks of an outside store, and had the progress of imports

State: fixed.

Two leads of a model testing watches and change feeds.

**Relaxed scans.** The guard of an outside store verifies that an empty page comes from a store that has the shard, and the PostgreSQL adapter that a page comes from the current primary. Both exempt relaxed scans, which pages used.
In the simulation, a store that answers those with an empty page made a consumer skip its backlog. It was not tried on a real server. Pages now use ordinary scans (F6).

That would have added two store requests to each poll of an idle shard. So an agent now knows a bound on the commits in its segments, and a page above it scans nothing. The test is `TestPagesDependOnNoRelaxedScan`.

**Progress items.** A feed of all keys delivered the writes of `\x00jubilee/progress/`, which a mirror would have repeated. Consumers now omit them, in transactions and snapshots, as exports do.
The segments keep them for continuous backups. The test is `TestFeedOmitsTheProgressOfImports`.
