// Package raftlog is the write-ahead log of one storage node. All Raft groups of the node share it,
// so one sync makes the appends of many groups durable.
//
// For each group the log stores a contiguous range of entries, the position that precedes them, the
// hard state, and opaque metadata. Memory holds the term and file offset of each entry, never its
// payload.
//
// # Files
//
// The log is a sequence of segment files. The name of an empty marker file, "range-FIRST-LAST",
// states which segments are live; other segment files are spares that a later segment overwrites.
// That of another, "size-SEGMENT-BYTES", states a size below which the active segment's file has been truncated.
// The file "zeroed-spare" becomes the next segment if there is no other spare.
// A segment is a header followed by frames. A frame holds the updates of one Write. The first frame
// of a segment is a checkpoint of every group's state, so only entries keep older segments live.
//
// # Invariants
//
//   - A segment is synced before its successor is created, and the successor's header records its length.
//   - A segment is durable before a marker names it, and is reused only after a durable marker excludes it.
//   - Each frame carries the random salt of its segment, so neither the stale frames of a recycled
//     file nor the bytes of an entry can pass as a frame.
//   - Each frame records how much of its segment was synced when it was written. An invalid frame is
//     a torn write unless a later frame shows that it had been synced.
//   - Open starts a new segment, so the frames that follow a torn one are never replayed later.
//
// Damage to the frames of the last sync cannot be told from a torn write, and an old copy of the
// directory is a valid log. The caller must not assume that a reopened log is current.
package raftlog
