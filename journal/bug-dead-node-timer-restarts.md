# A restarted controller reset the dead node timer

State: fixed.

Found by a model reading the manual's limits. With six real nodes and a timeout of 30 s, one node was killed, and the three replicas of shard 0 restarted 20 s later.
The node was marked dead after 55 s.

**Cause.** A new controller took the timers only from the last probe in its own memory.

**Fix.** Each report returns the outages of the node's previous probe. A controller that started without timers continues those in each node's first report, for
the nodes that have never answered it. The same run now takes 32 s.

The timers still start again after a minute without a controller, or a restart of all nodes. No running node then knows whether the node was in service meanwhile.

**Cost.** A few bytes per outage in each report. A node that returned and failed again between two probes of another node can be marked dead early by such a controller.

**Test.** `TestRestartedControllerContinuesOutageTimers`.
