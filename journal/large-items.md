# Large items: a log of chunks under a small data record

## Problem

A hot access list has 1,500 to 100,000 members and changes thousands of times a second. If each CAS rewrote the list, 10,000
members of 40 bytes at 500 CASes a second would be 200 MB/s before replication. The stored format is hard to change
later, so this was settled before the first benchmark.

## Options

The figures are calculated, for 40-byte members, random changes, and a 4 KiB budget in the data record (100 changes).

| Option | Bytes written per change, beyond the data record | Problems |
|---|---|---|
| One record | 60 KB to 4 MB per CAS | Grows with the list |
| Hash buckets, each its own record with versions | One bucket | A whole-item condition, put or read needs many records to agree; paging in name order needs all buckets |
| Range chunks of 16 KiB, rewritten when the overlay is full | 600 B at 1,500 members, 4 KB at 10,000, 14 KB at 100,000 | Random changes touch nearly every chunk, so the cost still grows |
| **A log of chunks, rewritten whole at twice the item's size** | About 80 B at any size | A cold key loads the whole item |

The log keeps one data record as the only place where versions, conditions and timestamps live, so no protocol rule
changes. The record names chunks by (epoch, serial number, count), which keeps it small when the log has thousands of chunks.
Items that are only replaced whole are never spilled, and items under 4 KiB have no chunks, so small items pay nothing.

## In memory

The item is a B-tree, changed in place. History is an undo log in commitTs order, so a read a few milliseconds in the
past reverts only the newest writes, and only those to the names that it reads. Keeping an old base and a forward log, as
the model does, would replay seconds of writes for each read. Copying the tree for each write would allocate several
kilobytes per change.

## The hazard

Deleting an unreferenced chunk is unsafe while an earlier owner's CAS that refers to it can still apply. Rule L3 rewrites
the data record first. A key with no record is safe because a creating CAS never refers to chunks (L1), and the creator
must pass an ownership check before its next CAS (O5).
