# Reads that included a slow shard throttled a healthy key

State: fixed.

Found by a model testing [synchronized rounds](bug-hot-key-reads-starve.md). A distant client read an access list with a counter on a slow shard, 20 times per second. 553 of 1,200 read-modify-writes of the list were refused, and their median latency was 2.7 s.

**Cause.** Each round paused the list until its slowest member had reported. The rounds overlapped, so the list took one conditional write per pause.

**Fix.** A pause that delays a transaction with conditions starts a pause interval of the key (V5). New rounds wait for its end before they pause any key, and then run concurrently. That only delays a report, so the safety argument is unchanged.
The requests of a round no longer count in the client's window of their node. While they did, 57 of 600 reads were refused in one run.
In three runs no update or read failed, and the median update took 5 to 15 ms.

**Cost.** One field in wire version 4. A synchronized round of such a key starts up to 0.5 s later. Because of that bound, pauses of several 100 ms still take a large share of the key's time.

**Test.** `TestSynchronizedReadsKeepMostOfSerialWriteRate`, `TestSynchronizedRoundDoesNotOccupyNodeWindow`.
