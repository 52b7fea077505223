# Three stalled scans prevent every further snapshot of a feed

State: open.

Found by a model testing the changes to feeds. Three callers of `ScanChanges` stopped reading within their snapshots, and stayed connected. A fourth snapshot was still refused after 130 s and 200 s, in one run each.
With 0.5.0 it started after 100 s, and with closed connections after 40 s. A full backup and `node purge` succeeded meanwhile.

**Cause.** A scan's writes [no longer have a timeout](bug-typescript-snapshot-never-completes.md), so the coordinator keeps renewing the pins. It ends a stalled stream only when it lacks a slot, and not when a shard lacks a pin.
The refusal still says that the snapshot of a stopped consumer expires within 30 s. Consumers of the library that hang have always kept their pins.

**Possible fix, not tried.** A shard that refuses a pin evicts one that has served no scan for a minute. A coordinator could end its own stalled streams at that refusal, but not those of other coordinators.

**Test.** `TestReproduction/changes/stalled-scans-keep-snapshots`.
