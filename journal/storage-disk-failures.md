# Surviving disk errors with Pebble inside the process

## Problem

A disk error must take the replicas out and bring them back with no operator. Pebble's source shows
that it calls `Logger.Fatalf` on a failed manifest write, and on corruption unless a listener is set.
The process also hosts agents and the status endpoint, and nothing is guaranteed to restart it.

## Options

- Exit and rely on a supervisor. A full disk becomes a crash loop, and tests cannot inject errors in process.
- Park the goroutine in `Fatalf` and abandon the database. It leaks the memtables, the cache and the
  file lock at each failure.
- Chosen: a file system wrapper that freezes the directory at the first error, and tells Pebble that
  this and all later writes succeeded. Pebble closes normally and the files are a crash image. The risk
  is believing a false success, so flush and ingestion check the recorded failure before they return.
  `TestFailureOfAnyOperationLeavesARecoverableState` fails each file operation in turn.

The wrapper also classifies errors. It sees every I/O error first, so any other error of `pebble.Open`
concerns the contents. I nearly missed that an invalid `MemtableBytes` would then count as corruption
and quarantine good data; the configuration check now bounds it.

Only corruption leads to quarantine. I considered rebuilding after repeated read errors too. A fault
that hits all three nodes would then turn a temporary outage into three empty replicas, so a persistent
read error needs an operator.

## What was wrong

- I assumed that Pebble's manifest switch survives a power loss. The random fault suite found a marker
  file without its manifest (see `bugs-storage-faults.md`). The wrapper now syncs the directory around
  the creation of a marker.
- My first corruption test had to read the replica to make it notice a damaged table. A follower in
  production would not have, so a rate-limited scrub now does.

## Smaller decisions

- The directory's identity is a file name, not file contents: creation is atomic, and a flipped bit
  cannot make a node refuse its own directory.
- The engine installs a snapshot before Raft hears of it. Committed state is always valid, and the
  shared log writer never waits for an ingestion. After a crash the engine may be ahead of the log, and
  the log is then reset to it. An engine behind the start of the log is corruption.
