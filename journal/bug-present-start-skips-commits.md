# A consumer that started at the present skipped later commits

State: fixed.

Found by a model using the product as an application developer. One shard was cut off when a consumer called `ScanChanges`. Five cards were committed on healthy shards 2 s later, and it received none.

**Cause.** The start was the highest clock of all replies, and the last reply came after the outage. TypeScript also took a new present with each reconnection before its first batch.

**Options.** The lowest clock skips nothing that the shards can know of, but repeats acknowledged commits whenever clocks differ.
Filtering every transaction by its status shard's clock leaves holes: a delivered write could be followed by an omitted one of the same key. The oldest retained transaction would replay a day after each failover.

**Fix (F12).** The consumer reads from the lowest clock, and omits only the leading transactions that their own status shard had committed when it answered. One that begins after that reply is never omitted, with any clocks.
A commit can also begin between the call and the reply, and no message distinguishes it from an earlier one. That takes elapsed time:

- A shard that answers after more than 100 ms gets the lowest estimate of any shard's clock at the call.
- If no shard has answered by then, and one has had a takeover since the call or 500 ms have passed, the estimate is lowered by 2 s and a quarter of the wait, since clocks may have jumped.
- The time counts from the call, also across a change of the configuration. TypeScript sends the time since its first attempt in a header, which a coordinator of 0.5.0 ignores. It would refuse a new field.

**Cost.** After a late reply, the consumer may also get transactions from shortly before its call.

**Limits.** This fix [missed the time before the first probe](bug-present-start-skips-commit-after-call.md), and a commit can still [overtake that probe](bug-commit-overtakes-present-start.md).

**Tests.** `TestPresentSkipsNothingThatBeganWhileShardsWereSilent`, `TestPresentRefersToTheFirstAttemptOfACall`, and "the present is that of the call" in TypeScript. The simulation checks the clause without clocks, and the audit scans from the present during its faults.
