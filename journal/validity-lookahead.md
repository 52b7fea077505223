# A longer lookahead of validUntilTs

A read needs a second round if one shard's reply is valid only below another's newest commit (R3, R4). The lookahead was [the duration of a CAS](hot-cards.md), but the shards of a read answer up to a round trip apart.

Each row is one run of the scale model with tickets. The large cluster is `--sample 0.03`, in which hot keys have a larger share than at full scale.
The small one is `--rate 5000 --shards 15 --clients 4 --keys 100000 --hop 100us`. Latencies are p50/p99 in ms.

| Lookahead | Large: reads in one round | Messages per transaction | Read | Commit | Small: commit |
|---|---|---|---|---|---|
| One CAS, up to 25 ms | 58.2% | 22.41 | 112/216 | 129/166 | 16.6/30.0 |
| 2.5 CASes, up to 60 ms | 64.8% | 21.96 | 114/209 | 129/167 | 16.8/29.1 |
| **One CAS and the round trip of a status query, up to 2.5 CASes and 50 ms** | 61.8% | 22.09 | 115/218 | 131/164 | 16.0/29.8 |

The last row also has later changes of the tickets. The gain is in messages; no change of latency is visible.

We chose the smaller gain. The model runs no read-modify-write. By calculation, a fixed factor of 2.5 delays each one by up to 1.5 CASes on a fast network, where 99.8% of the reads take one round anyway.
The measured round trip is short there. For the same reason, a read that may take locks keeps the lookahead of one CAS. We did not measure closures on real processes.

Safety does not depend on the length: the ceiling bounds it, and a Prepare waits for it.

## Reverted, and restored

The change is commit 495aece7, which a later commit reverts. It gained no latency, and its cost for closures was not measured. With it, `TestCutOffShardCausesNoRefusalOnAHealthyKey`
also no longer detected the mutation `Q6.behindBacklog`. `TestLockBehindBacklogOfAnotherKeyCountsAsStalled` now detects that directly.

The lookahead is back, with up to two CASes. At full scale, 2.5 CASes alone raise the one-round reads from 71.4 to 73.0%, and save 0.3 messages per transaction.
It helps only keys without undecided versions. [The other changes](overlapping-queries.md) address the rest.
