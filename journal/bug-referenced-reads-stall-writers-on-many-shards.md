# On more than 64 shards, reads with references delay the writers of a list under message loss

State: open. 0.5.0 does not have it.

Found by a model testing [the fix for few shards](bug-referenced-reads-stall-writers-under-loss.md). The same load ran on 128 shards: 3% loss, 200 posts per second to a list, and 300 reads per second of its reference from 50 ms away.
In three runs on a busy machine, the posts had a p90 of 3.3, 0.99 and 0.76 s, and took up to 6.5 s. The p90 was 0.32 s with the client of 0.5.0, and 0.04 s with reads that follow no reference. No call failed.

**Cause, from reading.** Above 64 shards, a lossy network still makes each escalated read lock its index (R9), through its retransmitted rounds.

**Idea.** Limit the share of time in which such locks hold one key, as the pause intervals of V5 do.

**Test.** `TestReproduction/limits/referenced-reads-stall-writers-on-many-shards` is expected to fail.
