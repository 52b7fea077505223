# Fault tests of the bundled store

## Checking writes with an unknown outcome

A CAS that timed out may apply at any later time. The direct model gives it an infinite return time and
lets Porcupine choose, but each such operation then stays concurrent with the rest of the history, and the
search is exponential in their number. A fault run has hundreds. `kvtest` decides them before the search:

- Every written value is unique, and only a client that has read a version can replace it. The run ends
  with a read of each key. So an unknown swap applied exactly if some read saw its value.
- An unknown deletion applied exactly if nothing else replaced its version and the key has another one at the end.

The model is then deterministic. A search that times out is an error.

`GetRelaxed` is not linearizable across nodes, so it is checked outside the search: its value must be
that of an applied write, and must not have been replaced before something that its node had delivered.
A relaxed read that finds no value is checked only by the sequential clause of the conformance suite.

## Simulating a crash inside one process

A crashed node keeps running until it is closed. The order matters: suspend the disk, let the node run
for a moment, cut off its messages and results, and only then copy the synced state. Cutting off first
lets pending syncs complete, which hides an acknowledgment that precedes its sync. Copying first lets
the node acknowledge writes that the copy lacks, which is a false alarm.

## A rebuild hides bugs

The first 100 random runs passed, but they could not show a false report of corruption: the replica
rebuilt itself, and every answer was right. The harness now fails if a node reports corruption that the
test did not cause. That check found the bug in `bugs-storage-faults.md` within 200 runs.

## A wrong test

`TestFailingDisk` first failed all three disks and waited for one particular node to report its disk. Two
of its four cases timed out. The node was right: once the other two had failed it had no quorum, did no
I/O, and never met its fault. The test now waits for two of the three.

`TestRestartedReplicaVotesWithinFiveSeconds` runs on the simulated clock of `testing/synctest`, so that it
asserts timers and not the speed of the machine. It hung once: a simulated crash sleeps while it holds a mutex,
and the clock does not advance while a goroutine waits for a mutex. That test now closes its nodes instead.
The other tests use real time for the same reason.

## Can the tests fail?

Each change below was applied alone with `go test -overlay`.

| Change | Detected by |
|---|---|
| A restarted replica waits for one report, not two | `TestOldCopyAndLaggingReplicaWaitForCurrentDisk` |
| A restarted replica ignores the reported log positions | `TestRandomFaults` |
| The leader keeps a restarted follower's acknowledgments | A Raft panic in the `TestKnownFailure` tests |
| The log is not synced | `TestKnownFailure28...`, `TestKnownFailure29...` |
| An append is acknowledged before its sync | `TestKnownFailure28...` |
| The log is truncated before the engine has flushed | `TestKnownFailure28...` |
| A read is not confirmed by a quorum | `TestKnownFailure25...`, `TestKnownFailure26...` |
| Log: no sync before a rotation | `TestCrashRecoversPrefixOfWrites` |
| Log: segments are retired before the truncation is synced | `TestCrashRecoversPrefixOfWrites` |
| Log: any later frame proves corruption | `TestFrameAfterTornFrameIsNeverReplayed` and two others |
| Log: the salt is constant | `TestStaleFramesOfRecycledSegmentAreIgnored` and two others |
| Log: a new segment's name is not synced before its marker | At first nothing; `TestCrashAtEachOperationOfOpen` was added for it |

Random crash points seldom hit a window of one or two operations. Failing each operation in turn does, and
it is also how both bugs in `bugs-storage-faults.md` are reproduced.

## Long run

After both fixes, `TestRandomFaults -first-seed 2000 -seeds 900 -faults 40` passed in about five minutes:
36,000 faults, of which 5,577 wiped, restored or corrupted a disk; 26 million checked operations; 14,189
installed snapshots; 674 reports of corruption, all on damaged nodes. No run, before or after the fixes,
returned a wrong answer or lost an acknowledged write.

## What the simulated disk does not model

An unsynced removal always reappears after a crash, so a removal cannot overtake an earlier creation. A failed
sync loses no cached pages. Reads never return wrong bytes unless a test damages the file.
