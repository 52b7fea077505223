# Three nodes with many clients timed out instead of refusing

State: fixed.

Found by a model testing overload. With 160 clients at twice the capacity, thousands of calls timed out, and refusals took 3.75 s.

The least windows of many clients overload a node, so clients also refuse a share of their calls. That share refused the callers of a single
client without need. 1217076 therefore switched it off for three nodes, with the size of the cluster standing in for the number of clients.

A node now counts its clients, and reports that with its queueing. The share applies from four, whose least windows can form a queue, in a
cluster of any size. The rule for three nodes is removed.

**Cost:** two atomic loads per request. While the disks of a cluster of three nodes with many clients
[become slower](bug-replication-latency-never-relearned.md), calls are refused at once instead of after a wait.

Tests in `internal/client/writerhost`: `TestManySmallClientsDoNotOverloadTheCluster`, and `TestFewClientsOfSlowNodesAreNotRefused`, which failed 5 of 5 runs with
a share that ignores the count.

A cluster with a thousand clients [still collapses](bug-thousand-clients-collapse.md).
