# Do the load machines limit 1,000 clients?

## Questions

[The earlier rehearsals](zones-on-42-machines.md) left three questions that need separate machines:

1. Do 1,000 clients still fail when 16 load VMs run them instead of 8?
2. Which nodes cause the refusals at twice the load, and is that a node's own queue or its host?
3. Where does a two-core node's CPU go at 750 transactions/s, with 80 and with 1,000 clients?
4. Does a saturated two-core VM gain from fewer cycles, syncs or packets than the defaults give it?

## Method

42 two-core storage VMs in three zones and 16 four-core load VMs, with 84f3c8b3 and the tuning of the earlier rehearsals. Latencies are p50/p99 in ms, and each row is one run of 10 to 20 s.
The first cluster's runs were not checked. The second had other VMs; its 4,831,194 transactions had no violation.

## Results

| First cluster | 0.4.0: commit; failed | 84f3c8b3 | Null system |
|---|---|---|---|
| 80 clients, 31,500/s | 128/424; 0 | 129/385; 0 | 40/140 and 47/185, from 16 clients |
| 80 clients, 63,000/s | 512/3,963; 19% | 234/1,780; 25% | 86/619 |
| 1,008 new clients, 31,500/s | 845/4,637; 25% | 286/1,191; 0.28%, all in the first 3 s | |
| The next 20 s | | 286/1,199; one call | |
| `commits` from them | | 468/4,123; 13% | |

On the second cluster the null system had 43/159 and 43/192 **from 1,008 clients**, while Jubilee failed about a sixth of the same load, and 20% of 10,500/s during a rolling upgrade.

1. **The load VMs explain only a part.** With twice as many, the start of 1,000 clients passed on one cluster and collapsed on the next. The nodes are at the edge.
2. **No single node causes the refusals.** I had read 0.6 cores of process time as slack. But the loop was 85% busy by the wall clock at 750/s, and 95 to 100% at twice that, because the tunnel preempts it.
3. **The profile is flat.** Agents take 28%, Raft 22%, receiving 17% and sending 14%. With 1,000 clients, every client was connected to about 40 of the 42 nodes, where relays need 12.
   Once latency rises, so does the work: per node, ReadAts went from 200 to 1,070 per second, status queries from 620 to 1,700, and orphan timeouts from 2 to 73.
4. **Yes,** by a fifth of the VM: [packet-pacing.md](packet-pacing.md).
