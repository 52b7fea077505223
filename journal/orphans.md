# The cost of orphans

## Method

`bench --scenario orphans` adds 300 abandoned commits a second to the middle third of a run, and none to the others. One run then has
its own reference, on the same data and machine. The orphans come on top of the load, so that they do not lower throughput by
replacing it. With `--slow-writer-delay 2s`, half of them are live writers that race with their own abort.

`--scenario client-crash` starts a real client process each second, has it send 300 commits at once, and kills it within 10 ms. The bench
chooses the IDs, so it can record and settle them. An earlier version abandoned a burst of commits inside the bench process. That
left the connections open, and never cut a frame or a send buffer short.

`GetOutcome` cannot measure the time to settle: an agent aborts one attempt, and the ID stays undecided because its owner may retry.
The bench instead samples the age of the oldest undecided version on every shard, four times a second. That covers keys that nobody
reads, which are most of the cards. An orphan that sent only Begin blocks nothing, and its record is collected with its ID.

## Results

An otherwise idle 32-core VM, 6 storage nodes, 400,000 keys, `--slow-writer-delay 2s`, one run each. Ratios are during/before.

| workload, rate | orphans on a hot key are aborted after | throughput | commit p99 | read p99 | oldest undecided |
|---|---|---|---|---|---|
| `boards`, 12,000/s | 1 s | 1.001 | 0.97 | 1.17 | 1.29 s |
| `hot-list`, 10,000/s | 1 s | 1.001 | 1.53 | 1.54 | 1.25 s |
| `hot-list`, 10,000/s | 250 ms | 0.997 | 1.17 | 1.19 | 1.25 s |

With the earlier, simulated `client-crash` at 4,000/s on three nodes and six shared cores, the same ratios were 1.000, 1.10 and 1.28 for `boards`, and 1.001, 0.82
and 0.66 for `hot-list`. The oldest undecided version was 1.18 s old.

With real kills, at 4,000/s on three nodes of a machine with a load average of 80 to 105, three runs each:

| workload | throughput | commit p99 | read p99 | oldest undecided |
|---|---|---|---|---|
| `boards` | 1.011, 0.979, 0.905 | 0.90, 2.53, 9.16 | 0.85, 1.93, 11.38 | 1.35 s |
| `hot-list` | 0.994, 0.999, 0.975 | 0.66, 2.04, 0.59 | 0.57, 3.43, 0.55 | 1.21 s |

Each of the 48 kills had at least 274 commits in flight. No other transaction failed, none stayed unknown, and there was no violation. The ratios
scatter on both sides of 1 with the machine's load, so they neither confirm nor refute the limit of 1.5; that needs an idle machine.

Nobody waits for an orphan unless a condition overlaps it, so `boards` needed no change. On `hot-list` every orphan is on the list. A few
hundred of them were in its record at any time, and each CAS wrote them again. A first attempt on a hot key is therefore aborted at its
first review, unless commits are so slow that 16 of their latencies have not passed. A live writer that is that slow retries, and
then has the full second. Other work on the agent landed between the two runs; the p99 without orphans was 17 ms and 16 ms.

Shortening the timeout for all keys was not tried. Cold orphans cost nothing while they wait, and more live writers would be aborted.
