# Three stalled scans prevent every further snapshot of a feed

State: fixed.

Found by a model testing the changes to feeds. Three callers of `ScanChanges` stopped reading within their snapshots, and stayed connected. A fourth snapshot was still refused after 130 s and 200 s, in one run each.
With 0.5.0 it started after 100 s, and with closed connections after 40 s. A full backup and `node purge` succeeded meanwhile.

**Cause.** A scan's writes [no longer have a timeout](bug-typescript-snapshot-never-completes.md), so the coordinator kept renewing the pins. It ended a stalled stream only when it lacked a slot, and not when a shard lacked a pin.
The refusal still said that the snapshot of a stopped consumer expires within 30 s. Consumers of the library that hang have always kept their pins.

**Fix.** A coordinator's renewals report a stall once the next page has waited 60 s for the caller (F9). A shard that would refuse a new pin first evicts a complete snapshot,
and otherwise the oldest one whose renewals have all reported a stall for 30 s. Those 90 s equal the write timeout and the lease of 0.5.0. The script's fourth snapshot starts after 100 s, in 3 of 3 runs.

| Alternative | Why it was rejected |
|---|---|
| Evict a pin that has served no scan for a minute | A consumer reads its shards in turn, so the pins of a healthy one are idle on most shards. |
| A coordinator ends its stalled streams at a refusal | The stalled streams can be on other coordinators. |
| Report the stalls of library consumers too | The manual of 0.5.0 lets their snapshot expire only after the scan has ended. They still keep their pins. |

**Safety.** An eviction is a release (S6). Every scan checks its pin, so the evicted consumer gets `out_of_range`, and never a page of another state. The time decides only who yields.
It is not stored: a takeover restarts the 30 s. An agent of 0.5.0 ignores the report, so its stalled pins stay until its upgrade.

**Cost.** A slow caller whose receive window lasts over 90 s looks stalled. It can lose its snapshot, but only while three are in progress and a fourth starts.

**Tests.** `TestOnlyAStalledSnapshotYieldsItsPin` (mutations `F9.evictStalled`, `F9.evictCompleteFirst`, `F9.stallOptIn` and `F9.stallReset`) and `TestReproduction/changes/stalled-scans-keep-snapshots`.
