# The last nodes of a returning zone are declared dead

State: fixed.

Found by a model in the first run with [an absence of 10 minutes](catch-up-rate.md#99-processes-again): the 495 replicas of the zone caused about 700 whole snapshots, and configurations changed again after 50 s.

**Cause.** The controller declares no node dead while more than a tenth of all are out of service, but their timers run on. When the zone returned, the count fell to that limit, and the remaining nodes were dead at once.
Their replicas were rebuilt on other nodes, and moved back 30 s later. With 400 nodes, that is up to 40 nodes and 600 replicas, copied twice. No data was at risk.

**Fix.** A node that has returned from an outage of at least half the dead node timeout still counts toward the limit for one timeout. A shorter outage does not, so a rolling restart delays no rebuild.
Restarting the timers of all nodes instead would let a flapping zone postpone an unrelated rebuild, even with short outages. A controller that starts during the return knows only the outages that its peers still report.

**Real processes.** 24 nodes had a timeout of 10 s. Eight were killed for 18 s, and two of them started 4 s after the others. Before, those two were declared dead, and 60 snapshots followed. Now there is no death and no snapshot.

**Test.** `TestLastNodesOfAReturningZoneGetATimeoutOfTheirOwn`.
