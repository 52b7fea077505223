# The variants of the upgrade tests starved each other

State: fixed.

Found by CI at 8c5bf000, on a host that took about half of the VM's CPU time.

## Symptom

Both upgrade tests failed on etcd without faults. From the first second, before any upgrade, commits took 0.5 s, and later half of the calls were refused as overloaded.

## Cause

The product did not regress. These controls have no upgrade: two clients offer 100 transactions/s each for 8 s, on four cores. Each row is one run.
*Stolen* means that a real-time thread occupies each core for half of the time, in random slices of 10 ms on average.

| Store, release of the nodes | Cores | etcd requests/s | Puts/s | Log syncs/s | Cores used: etcd; Jubilee | Commit p50, ms |
|---|---|---|---|---|---|---|
| etcd, 0.4.0 | Free | 1,050 | 2,250 | 482 | 0.39; 1.20 | 6 to 7 |
| etcd, 0.5.0 | Free | 1,060 | 2,450 | 513 | 0.40; 1.25 | 6 to 11 |
| etcd, 8c5bf000 | Free | 1,050 | 2,300 | 478 | 0.50; 1.58 | 8 to 15 |
| etcd, 0.5.0 | Stolen | 813 | 2,390 | 303 | 0.37; 1.05 | 134 to 211 |
| PostgreSQL, 0.5.0 | Stolen | | | | ; 0.98 | 53 to 102 |
| Bundled, 0.5.0 | Stolen | | | | ; 0.87 | 8 to 11 |

In the third row, etcd also took 25% more CPU time for the same requests, so the host was probably slower then. No repetition checked that.

A variant on etcd needs about two cores, the most of the three stores, so it fails first. Six variants started together, and their clients refuse calls by design once the
cluster gets less. Two variants on four stolen cores reproduce the failure.

Wrong guesses: etcd's apply loop was only 9% busy. With `GOMAXPROCS` of 1, 2 and 32 for etcd on stolen cores, commits took 70 to 78, 87 to 93 and 53 to 66 ms.

## Fix

- Each variant without faults runs alone. The three with faults, which permit failed calls, then run together. The step takes about 4 minutes longer.

eaf02aa5 also put the files of all nodes and servers in memory, where only etcd's were. With the first change alone, the bundled store had failed on stolen cores with 828 refused calls
while `strace` delayed each sync by 20 ms. The tracer's own delays are part of that. Each `feed read` then seems to have taken about a minute.
The review undid that change: the bundled store and PostgreSQL had passed on the disk in the failed CI run, and the upgrade would no longer have covered the log's direct writes.
The table below includes runs with it.

Rates, timeouts of calls, faults and assertions are unchanged.

## Test

On four stolen cores, which is an eighth of what CI has on such a host. The runs on etcd had `-parallel 2`.

| Variant without faults | Before | After |
|---|---|---|
| `TestRollingUpgrade/etcd` | Failed: over half of the calls in the first 45 s | No failed call in two runs |
| `TestRollingUpgradeWithinTheClusterVersion/etcd` | Failed: about half of the calls in the first 45 s | No failed call |
| `TestRollingUpgradeWithinTheClusterVersion/bundled` | Not run | No failed call |
| `TestRollingUpgradeWithinTheClusterVersion/postgres` | Not run | No failed call |
