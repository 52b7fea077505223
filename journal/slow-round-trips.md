# Slow status shards counted as unreachable

## Problem

On 400 noisy machines no shard was down, yet each node failed 195 requests per second as "status shard unreachable" in an overload, and 98 after it. A round took 0.1 to 0.3 s, with a tail over 1 s.
The timeout was 0.5 s, unless the previous query to that very shard had been slow. A hot key has undecided versions on hundreds of status shards, so the slowest node of the cluster decided.
Each such Prepare retracts its attempt on all shards, probes the key, and starts again.

## Change

- The timeout is at least ten mean round trips of all the agent's queries, up to 3 s. The request timeout is twice that, from 2 to 4 s. Below a mean of 50 ms nothing changes. A cut-off shard gives no samples, so it cannot raise them.
- C2 moved all clocks to a maxCommitTs that was over 4 s away, as that of a fifth attempt is. It now does so only after twice that silence. No run showed this jump; a counter now would.

## Measurements

The scale model with `--rate 6000 --hot-key-factor 10 --shards 200 --clients 20 --keys 2000000 --demand-per-ticket 4 --cycle 2ms --stall 150ms --stall-interval 3s --warm-up 4s --duration 4s --cool-down 1s`.
Each cell has one figure per seed. Paths are per 1,000 transactions. Without stalls, hops of 7 ms need 9.2 requests per transaction.

| Hop, queueing | | Unreachable | Aborted versions | Requests per transaction | Commit p99, ms |
|---|---|---|---|---|---|
| 20, 10 ms | Before | 44; 13 | 90; 208 | 10.4; 10.6 | 1,852; 1,936 |
| | After | 0; 0.1 | 5; 4 | 10.1; 10.0 | 978; 1,599 |
| 40, 30 ms | Before | 48; 21 | 261; 175 | 11.4; 11.1 | 3,415; 3,604 |
| | After | 0; 0.2 | 133; 148 | 11.0; 11.0 | 2,762; **3,783** |
| 20, 10 ms, `--cut-at 4s` | Before | 83; 103; 207; 44 | 190; 222; 283; 98 | 10.6; 10.5; 10.9; 10.4 | 1,972; 2,258; 2,815; 1,715 |
| | After | 31; 19; 63; 5 | **323**; 82; 154; 56 | **11.2**; 10.3; 10.6; 10.3 | **2,651**; 986; 2,048; 1,124 |

With hops of 7 ms and a cut-off shard, the results before and after are identical. One stall decides the tail of such a short run, so the seeds differ widely.

With hops of 60 ms, a commit takes 1.8 s and 6.6% of the calls miss their timeout of 5 s. The longer timeout of status shards alone did not change that (7.1%); a request timeout of 5 s did (4.4%).
