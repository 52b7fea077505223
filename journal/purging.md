# Purging deleted data

## Problem

After 800 MB was written and deleted, a node grew from 1,270 to 1,521 MiB in 10 idle minutes, and a deleted address was still in every log after 12.
The log was truncated only by size, recycled segments kept their old bytes, and Pebble compacts only when a level grows.

## The log

A purge deletes the spare segments, starts a new file, and forbids the reuse of all older ones. Later it forces their truncation. Every file that remains was
created after the purge began, so the stale tail of a recycled segment needs no zeroing. The delay before the forced truncation is an eighth to a quarter of the
interval, so a short absence of a follower still needs no snapshot.

A purge of an idle node once hung in CI. Entries that a follower had not applied yet were copied to the new segment, which released the old one. But the log looked for
released segments only after a truncation or a new segment, and an idle node has neither. It now also looks after any replacement of entries (`6b8c335`).

## The engine

My first version called Pebble's `Compact` on each shard (`8075092`). The test, which searches all files for the deleted bytes, then found deleted *keys* in
Pebble's manifest, which keeps the bounds of former tables. A key can be an email address. That, and the lack of any pacing inside a compaction, decided for [sorted runs](sorted-runs.md).

Each manifest stores the time of the shard's last full merge, so a restart does not extend the interval. The merger plans by earliest deadline: it allows half of the
interval for all shards, and starts each as late as that permits.

## What it costs

The store cannot tell a deleted field from any other overwrite, so the promise has to cover every replaced value. Calculated for 161 GB per node and 750 transactions/s,
which replace about 14 million distinct keys per hour:

| Method | Writes per node | Per commit, all replicas |
|---|---|---|
| Rewrite every file that has a replaced value. With random keys, that is all of them. Chosen. | 45 MB/s | 120 KB |
| Zero the old values in place: about 12 million pages of 4 KiB, read and written at random. It frees no space. | 13 MB/s | 36 KB |
| Encrypt each value with its own key, and rewrite only an index of those keys. It frees no space either. | 4 MB/s | 10 KB |

No method that frees the space within an hour is cheap at that size. The other two were not built. The default stays at one hour, and the sizing guide gives the cost
of each interval. At 24 hours it falls below that of the merges that the size of the runs causes anyway.

## A run with the default interval

On a local cluster of three nodes, I imported 806 MB and an address, deleted both, and left it idle. The data directories had 1,340 to 1,428 MiB, and 12 files had the address. After 45 minutes one file had it.
After 48 none had, and each directory had 1 MiB.

## Opening a damaged directory

Pebble treats any invalid record of its manifest as a torn end, and then deletes the tables that it no longer lists: one flipped bit removed 13 of 15. The log had the
same kind of bug, since it deleted the segments outside its marker before the replay had confirmed the marker. Both now verify first and delete afterwards (`1dd156a`).
The new manifest is replaced by a rename, so it is never torn, and any invalid one is reported as corrupt.
