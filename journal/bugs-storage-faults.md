# Bugs found by the fault tests of the bundled store

## A power loss during a start was reported as corruption

**Found by** `TestRandomFaults`, seed 1283 with `-faults 40`: a node reported a missing Pebble manifest
although no file had been damaged.

**Cause.** Each time Pebble opens, it creates and syncs a new manifest, and then creates a marker file that
names it. It does not sync the directory between the two. POSIX lets a crash keep the second name and lose
the first. The engine classed the failed open as corruption, so a replica discarded intact data, and a node
with a single replica refused to start. We saw it only on the simulated disk.

**Fix.** The engine's file system wrapper syncs the directory before and after it creates a marker. The second
sync is needed because Pebble removes the old marker before its own directory sync.

**Regression test.** `TestCrashAtEachOperationOfStartup` in `internal/storage/storagetest`.

## A read error during a start crashed the process

**Found by** `TestRandomFaults`, seed 2209 with `-faults 40`, after about 300 other runs: `panic: integer
divide by zero` in Pebble's file cache, on a compaction goroutine.

**Cause.** `pebble.Open` registers its compaction scheduler and may start a compaction before it lists its
directory for the last time. If that listing fails, `Open` frees the caches without waiting for the compaction,
and never stops the scheduler's goroutine. The engine's file system wrapper hid write errors from Pebble, but
passed on this read error.

**Fix.** The wrapper records the error, which freezes the directory, and returns an empty listing. `Open`
then succeeds, and the engine closes the database in the normal way.

**Regression test.** `TestFailedOpenLeavesNoGoroutine` in `internal/storage/engine`. The panic needs a race, so
the test looks for the leaked scheduler goroutine, which is certain.

## A corrupt table file went unnoticed

**Found by** reading the code. A follower reads little of its engine, so a damaged table could stay hidden until
that replica was the only source for a rebuild.

**Fix.** Each node now reads all its keys after a start, and daily. The replica still votes until that scan
reaches the damage; checksums keep it from serving damaged data.

**Test.** `TestCorruptFileIsRebuilt/table_block`. It accepts detection by any read, so it does not isolate the scan.

## A returning follower stalled its leaders' nodes

**Found by** `bench --scenario pause` and `kill`: about 5 s without service on most shards, after the node had returned.

**Cause and fix.** See `failover-under-load.md`.

**Regression test.** `TestHeartbeatResponsesOfALaggingFollowerCauseFewAppends` in `internal/storage/storagetest`.
