# The shared Raft log

## Problem

A node hosts many Raft groups, and each write waits for a sync on two nodes. Earlier measurements of
unit costs gave the starting point:

| Option | CPU per entry in batches of 16 | Sync latency p50, 4 KiB |
|---|---|---|
| Raft log in Pebble | 16 µs | 370 µs |
| Growing file | not measured | 557 µs |
| `fallocate` only | not measured | 616 µs |
| Overwriting written blocks | 11 µs | 322 µs |

So the log is one set of recycled files per node. Pebble would also compact entries that are deleted
soon after. The log must tell a torn write, which is normal, from corruption, which takes the replica
out. Recycling makes that harder, because the bytes after the last write are valid old frames.

## Decisions

**One frame per `Write`.** A frame has one checksum, so the updates of all groups in it are atomic, and
a hard state can never survive without the entries written with it. The checksum of each entry is kept
in memory, so that reading one entry for a lagging follower does not read its whole frame. An entry
costs 40 bytes of memory.

**A random salt per segment, not the segment number.** The number would reject stale frames too. But
recovery searches the damaged tail for later frames, and a stored value could contain bytes that look
like one. A client cannot predict the salt. The search is one `bytes.Index` for it.

**Each frame records the synced length.** The first idea was "a valid frame after an invalid one means
corruption". That is wrong: the blocks of unsynced writes reach the disk in any order, so a later frame
can survive an earlier one. A later frame proves corruption only if it was written after the invalid one
was synced. Damage to the frames of the very last sync still looks like a torn write. Detecting it would
cost a second sync per write, and the node must already distrust a restarted disk.

**`Open` starts a new segment.** Appending after a torn frame can realign with a surviving later frame,
which a second crash would then replay. The new segment's header records the valid length of the old
one, which also turns any damage to a completed segment into a certain error.

**A marker file names the live range.** Gaps in the numbering reveal a missing middle segment, but not
a missing last one. A seal record in the predecessor fails once the predecessor is deleted. The marker
covers every case, and makes every file below the range a spare without renaming it. Pebble's
`atomicfs.Marker` was rejected after reading its source: it panics when a directory sync fails, and it
removes the old marker before the new one is durable.

**A checkpoint at the start of each segment.** It repeats every group's hard state, metadata and
bounds, so an idle group without entries pins nothing. Replay compares it with the state that it has
computed, which checks the log against itself.

**`Open` rewrites the unsynced tail.** After a failed sync Linux keeps the pages readable but marks them
clean. A node that reopens its log in the same boot would read them, sync nothing, and acknowledge
entries that are not on disk. This was found by reasoning, not by a test: the in-memory disk cannot model it.

**Zero filling in steps of 256 KiB.** A new log has no file to recycle. Writing whole segments ahead
would make the start slow and an empty node large, and would need a background goroutine. Instead a
small frame that grows the file also appends zeros, which the following frames overwrite.

`BenchmarkWrite`, mean µs per synced 4 KiB append, five alternating runs of 1,500 appends, on ext4 in a
shared 32-core virtual machine at a load average of about 50:

| Segment | Runs | Median |
|---|---|---|
| Growing, no zero filling | 515, 808, 712, 821, 668 | 712 |
| Growing, zero filling | 244, 407, 338, 310, 349 | 338 |
| Recycled, in the build without zero filling | 368, 363, 293, 254, 340 | 340 |
| Recycled, in the build with zero filling | 304, 381, 399, 397, 398 | 397 |

The last two rows run the same code, so their difference shows the noise. Zero filling makes a new file as fast
as a recycled one. It writes each new byte twice, so frames above 64 KiB skip it. An earlier series at a load
average of 80 ranged from 211 to 3,245 µs with no pattern, and was discarded.

## Tests

`TestCrashRecoversPrefixOfWrites` stops the disk at a random operation, applies one of four crash modes,
and compares the reopened log with a model. 5,000 seeds of 12 crashes each passed. `FuzzOpen` ran 326,000
inputs. Another test inverts every byte of a three-segment log in turn.
