# An outage of a shard expires a running snapshot

State: fixed.

Found by a model testing feeds. One shard was cut off for 35 s, and a consumer lost its snapshot after 14 of 15 pages. The lease of 30 s ran while no renewal could arrive.

| Option | Verdict |
|---|---|
| A longer lease | Only moves the limit, and keeps the pins of stopped consumers for longer. |
| Count only the time with requests | An idle shard would keep an abandoned pin for ever. |
| Count only the time in which the agent gets any message and stores its shard record | Chosen. An idle agent with a pin probes the next shard every 2 s. |

The lease runs on the [service time](bug-one-clock-jump-erases-feed.md), so the time without an agent does not count either. Backups and exports gain the same.
An abandoned pin of an idle shard lasts while the next shard is down. A consumer that is itself cut off for 30 s still loses its snapshot, since no shard can tell it from a stopped one.

Test: `TestLeaseOfAPinCountsOnlyTheTimeInWhichItCouldBeRenewed`.
