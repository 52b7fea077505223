# Contradictions in the manual of 0.5.0

A model that listed the promises of 0.5.0 found 14 pairs of statements that disagree. Another checked each against the manual, the code and the journal of 0.5.1.
It ran only the tests and commands that the last column names.

| One statement | The other | Verdict |
|---|---|---|
| No client sees the card with the old access list. | A feed has no real-time order. | [Fixed in the product](bug-feed-card-precedes-removal.md), between atomic units. The guarantees now list partial batches and partitions as exceptions. |
| One snapshot of memory keeps the data. | The fault model excludes any. | The table now has its own row, with the condition. The loss after a second fault [stays listed](bug-memory-snapshot-skips-recovery.md). |
| The fault model allows one corrupt disk with `--assume-no-disk-rollback`. | One damaged log tail then loses writes. | [Fixed in the product](bug-damaged-log-tail-loses-write.md). The caveat was already gone. |
| A write survives while one disk has it. | Not with that setting, or with two old voters. | The storage page now limits that statement to the fault model. [Two old voters](bug-two-old-voters-serve.md) stay listed. |
| There are eight known gaps. | The known issues and the README have more. | The count was already gone. The known issues now also name ignored syncs and the setting's image, as the README does. |
| Only the excess of a key or node is refused. | A hot key's node refuses nearly all calls, or they time out. | [Fixed in the product](bug-throttle-refuses-nearly-all.md). Timeouts remain with [a saturated client process](bug-thousand-clients-collapse.md) or [link](bug-saturated-link-times-out.md), and the library's page now says so. |
| Slower syncs are not overload. | Near the capacity, calls stay refused. | [Open](bug-slow-syncs-refuse-load.md). The library's page now states the exception. |
| A cluster upgrades while it serves, with clients of either release. | 19% failed on 400 nodes; 0.4.0 refuses `placement_version: 2`. | The failures [are open](bug-brief-peak-not-held.md). The upgrade page now states both, and what to do. |
| Any zone's loss is survived at any node count. | Not if a zone has under a sixth of the nodes. | The promise now has that condition. [The limit is deliberate](zone-placement.md), since a small zone's nodes would otherwise hold every shard, and `status --check` reports such a cluster. |
| A node that has been down for 10 s delays no restart. | Its demotion can take longer under overload. | The timeout counts ticks, which are late on an overloaded host. A fix would change Raft's timing, for a case that was seen once. It stays listed, and the recovery page now states it. |
| Any moment can be restored. | No point lies within an outage. | The promise now has that condition, and the shortfall is [a new open bug](bug-no-restore-point-within-outage.md) with a test. |
| Exit code 3 concerns a transaction. | It also means an incomplete export. | Scripts of 0.5.0 rely on both. The table and `--help` now name both. |
| Tokens of Go and TypeScript are interchangeable. | Go refuses one with a retired element. | [Fixed in the product](bug-typescript-exports-retired-element.md), and checked on real processes. |
| A slow closure commits. | Slow uploads, and closures beside short polls, starve. | [Both](bug-slow-commit-starves.md) [stay listed](bug-short-poll-starves-closure.md). The contention page now states the exceptions. |
