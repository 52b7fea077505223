# A brief outage failed a coordinator's large calls

State: fixed.

Found by `TestLargeCallsWaitInsteadOfExceedingTheBudget`, which failed once on a busy host. [An earlier fix](bug-down-shard-blocks-large-calls.md) caused it.

**Cause.** A large call released its share as soon as its shard was marked down. So every waiting large call was admitted and parked, and those beyond half of the budget failed, even in an election.

**Fix.** Parked calls keep their shares for the first 3 s of an outage. A lasting outage gets no second such period while any call is parked.

**Cost.** Large calls of healthy shards can wait that long.

**Tests.** `TestLargeCallsWaitThroughABriefOutage` failed before on every protocol. `TestLastingOutageHasOneGracePeriod` bounds the period.
