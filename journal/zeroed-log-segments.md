# Zeroed log segments

## Problem

An [asynchronous write](asynchronous-log-writes.md) cannot extend a file. A log with no segment to recycle therefore took the blocking path once per 256 KiB: it wrote zeros through the page cache, synced the file's size, and renamed the size marker.
That was 4% of a node's CPU at 750 transactions/s, and 8.6% at saturation. It applies to the first 512 MiB after each start and each purge, and while the log grows for a lagging follower. It also applies to every short benchmark.

## Design

Once the active segment is a quarter full and no spare exists, a goroutine fills the file `zeroed-spare` past the page cache, and syncs it. The next segment is that file, renamed. To the log it is a recycled file without frames.
An idle node writes none, nor does one that is low on space. If the file is late or fails, the segment grows as before.

The name lacks the prefix of segments, so the detection of copies by file times ignores it, and so does 8b23ec4e. A start deletes it, because a crash may have left it incomplete.

## Cost and limits

A node takes up to 16 MiB more. Frames above 64 KiB used to skip the zeros, and are now written twice until the log recycles its files. The steady state is unchanged.
Its gain was not timed by itself: the two shares above are bounds, since the zeros are still written.
