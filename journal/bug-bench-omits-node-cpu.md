# In an overload, `bench` omitted the CPU time of the nodes

State: fixed.

Found by a model testing overload. With `--config`, the figure per core was 2 to 3 times too high.

**Cause.** The time of a node was the difference of two statuses, each with a timeout of 2 s, and a status waits for every agent of the node. One late answer made the node count as 0.
The result named it in `not_counted`, but still divided by the remaining time.

**Fix.** Each node is polled throughout the timed run, with a timeout of 15 s, and waits only 250 ms for its agents. Its CPU rate between its answers, by its own clock, counts for the whole run.
If a storage node never answered twice, or has restarted, the figure per core is unknown: `unknown` in the text, and 0 in JSON. The same polls serve [the time accounting](time-accounting.md).

**Cost.** One status per node and second, and at most 40 per second in all. A silent node delays the end of a phase by up to 5 s instead of 2 s.

**Tests.** `TestCPUTimeOfNodesThatAnswerLateIsCounted` pauses all nodes for the first 3 s, and `TestDeadNodeLeavesNoRatePerCore` kills one. Both fail on 0.5.0.
A plain overload of six nodes and three load processes on one core did not show the bug: 0.5.0 counted 0.55 cores of the nodes, and this code 0.53.
