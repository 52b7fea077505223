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

MUTATION_RESULTS
