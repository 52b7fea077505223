# Slower syncs keep part of a load refused

State: open.

Found by a model testing faults under load. At 6,500 transactions/s, the syncs of all disks slowed from 1 to 50 ms. From 20 to 45 s later, [9 to 18% of the calls were refused](final-check-of-0.5.md#findings) on a busy host, and 0.8% on a quiet one.
A cluster that starts with 50 ms serves that rate. The script permits 1%, so it can pass on a quiet host.

**Suspected cause.** The flow control counts part of the new latency as queueing, and does not learn it while the load continues. This was not traced.

No fix has been tried yet.

**Test.** `TestReproduction/stress/slow-disks-refuse-load` is expected to fail.
The figures are of 0.5.0. The script needs an idle machine, and has not run on 0.5.1.
