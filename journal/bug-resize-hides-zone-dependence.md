# `status --check` and `wait-balanced` report health too early

State: open.

Found by a model testing upgrades and the operator's tools. A cluster in two zones gained a third zone and five replicas. `status --check` exited with 0 while the new replicas were still being copied, and the zone metric was 0. Without one zone, 1 of 2 shards then served, in 3 of 3 runs.
`wait-balanced` exited with 0 while a new node had no replica, in 4 of 4 runs in which that node started after the dead node timeout. The moves began 50 s later.

**Suspected cause.** The check counts the five desired replicas, two of which have no data (`topology/zones.go`). A dead node is no pending work for the planner, and `wait-balanced` asks only nodes with replicas.

No fix has been tried yet. Idea: during a growth, also check the three previous replicas; let `wait-balanced` ask the active dead nodes.

**Tests.** `TestReproduction/upgrades/resize-hides-zone-dependence` and `TestReproduction/upgrades/wait-balanced-ignores-late-node` are expected to fail.
The figures above are of 0.5.0. Each script showed the fault on 0.5.1 too.
