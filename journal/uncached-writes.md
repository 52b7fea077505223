# Writes of uncached keys

## Problem

A commit swaps each record twice: first to the old value plus a tentative version, then to the new value. The leader sent the first write whole unless the followers probably had the
record in memory. With large data they rarely do, so the log and the network carried the old and the new value. That was about 21 of the 56 KB that a commit wrote.
[large-data.md](large-data.md) has the machines and the method.

## Options

| Option | Result |
|---|---|
| Always send a delta, and let the follower read its base | Two more disk reads per written key. Not built. |
| The follower keeps the delta as a *patch*, and resolves the next delta from the literals of the first | 55.9 to 45.4 KB per commit at 750 per node, in one run each. But a second write that keeps old bytes, as after a change of one field, still made each follower read. `boards` hides that, because its values are random. |
| The agent tells the store which writes are puts | It changes the public `kv` contract, and fails for a new value that resembles the old one. Not built. |
| **A patch, and the leader encodes the next write only against the patch's last literal** (`4517dec`) | The same saving. If the old bytes are needed, the second write carries them, which costs what the first did before. |

In alternating windows the peak was 6,827/s with patches and 6,402/s without, and higher in four of five pairs. An earlier, noisier series with the second design had 5,663 against 6,106/s;
one of its windows contained an [unexplained stall](large-data.md#open). Latency at 750 per node did not change.

## Design

A patch exists only in a follower's table, so no stored format changed. It is created only for a key that the table lacks, so its base is the record in the files. A lookup takes the patch and
the files under one mutex, and the files then have either the base or the result. A flush completes the patches that remain.

## Costs

- A flush reads one block for each transaction that is between its two writes. That added 0.06 reads per transaction at 750 per node, and up to 0.7 at the peak with the second design, which also evicted flushed patches.
- Those reads load the indexes of a follower's files. Nodes with 18 and 19 GB of files held 105 and 153 MB of indexes, where those of its leaders alone would be a third of that.
- A patch with a wrong base is found at the flush, not when it is applied. It is reported as corruption in both cases.

## The target of 25 KB

At 750 transactions/s per node, a commit has 3.5 KB of new values, or 10.5 KB on three replicas.

| Part | KB per commit | Basis |
|---|---|---|
| Log entries | 13 | Segments per second |
| Partly filled pages of the log | 4 to 8 | 4 KiB for each of 400 to 760 syncs per second and node |
| Flushes | 10 | The size of a run, and their rate |
| Merges | 12 for the hourly purge of 15.7 GB; about 20 on these disks, which are two thirds full | Calculated |

Value separation would still write each value to the log and to a value file, and rewrite those files for a purge. If the log itself were the value store, only the flushes would go, and 29 KB would remain.
So **no design that purges hourly reaches 25 KB at this rate**, and I built neither. Cached data writes 33 KB here. At the peak, and before any merge of all runs was due, large data wrote 25 to 28 KB.
