# Slower syncs keep part of a load refused

State: open after an attempt.

Found by a model testing faults under load. At 6,500 transactions/s, the syncs of all disks slowed from 1 to 50 ms. From 20 to 45 s later, [9 to 18% of the calls were refused](final-check-of-0.5.md#findings) on a busy host, and 0.8% on a quiet one.
A cluster that starts with 50 ms serves that rate. The script permits 1%, so it can pass on a quiet host.

**Suspected cause.** The flow control counts part of the new latency as queueing, and does not learn it while the load continues. This was not traced.

**Attempt.** Nodes now subtract [the latest sync](service-times.md), less their measured wait for a processor. With three nodes on two cores at 3,000/s, 14 calls were refused from 5 to 10 s after the slowdown, against 1,391 before.
But 1.4% failed in all, against 10.2%, and the commit p99 was 4.7 s in both builds. That is one run each, and the script, which needs 8 cores, was not run.
A client with over 1,024 requests to one node also no longer counts a slower sync as a delay of its replies. Those runs preceded that change.

**Test.** `TestReproduction/stress/slow-disks-refuse-load` is expected to fail.
The figures are of 0.5.0. The script needs an idle machine, and has not run on 0.5.1.
