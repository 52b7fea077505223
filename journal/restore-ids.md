# Transaction IDs across a restore

## Problem

A restore expired every ID whose time was before the restore (S7). An ID may be up to 10 minutes ahead of the cluster
time, and any distance ahead while the agents have no cluster time. An increment with an ID 30 s ahead, then a backup, a restore and
a retry, gave a counter of 2.

Agents also reported `max(cluster time, idHorizon + retention)` as the time for new IDs. That assumed that idHorizon always trails some
clock by the current retention. A restore and a raised `id_retention` both break the assumption, so the library then generated IDs
up to one retention ahead, which a second restore would not expire.

## Options

None was timed; they differ in what they refuse.

| Option | Result |
|---|---|
| Move idHorizon to the backup's time plus the tolerance | IDs from a UUID library are refused for up to 10 minutes, just when a change of the shard count has stopped the application. It misses IDs that were accepted without a cluster time. Kept only for backups of format 1, which allow nothing better. |
| Record the highest ID time in the backup, and move idHorizon there | One client with a fast clock causes the same refusals for all. |
| **Copy the status records that are not in the past (S9)** | Nothing is refused, and the retry gets its true answer. With correct clocks the list is empty. |

## What was easy to miss

- Final aborts must be copied too. An application that settled an ID has repeated the work under a new one.
- A PENDING record is not enough to omit an ID: a commit CAS of an earlier owner may still apply below the snapshot.
- A closed shard accepted Settle, and would have called an ID aborted whose record was still to be restored.
- A long backup outlasts the retention, so the bound is read after the scan, per shard. It also covers a target whose clock is behind.
