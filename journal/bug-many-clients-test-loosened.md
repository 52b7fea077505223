# The test of many clients had been moved to six nodes

State: fixed.

Found by a model reading the project's history. 1217076 moved `TestManySmallClientsDoNotOverloadTheCluster` from 3 nodes to 6, which hid a
[collapse](bug-many-clients-collapse.md) that the same commit caused. That is fixed, and the test has 3 nodes and 1,200 calls/s again, with unchanged limits.
The coordinator's tests, whose refusals had prompted that commit, pass under the race detector.
