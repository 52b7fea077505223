# Calls time out for seconds when the links between nodes become saturated

State: open.

Found by a model testing [the service times](service-times.md). A proxy with buffers of over a second limited the links between three nodes to 300 kB/s, about 40% of what 600 calls/s need.

| Nodes, with the same client | Runs | Done per second, 20 to 30 s later | Failures other than refusals, 10 to 30 s later |
|---|---|---|---|
| Before the service times (8c5bf000) | 8 | 13 to 262 | 0 to 1,349 |
| With them, two runs at a time | 2 | 184; 259 | 332; 254 |
| With them, four runs at a time on the same three cores | 4 | 120 to 251 | 189 to 3,630 |

**Suspected cause.** The backlog of the first second takes the link several seconds. A node now needs about half a second longer to tell a saturated link from a longer one. The runs vary too much to show what that costs.

[Two survivors of a zone's loss](bug-zone-loss-leaves-pair-without-leader.md#results) behind limited links had the same timeouts, while their Raft connection drained its backlog.

No fix has been tried yet.

**Test.** None shows it.
