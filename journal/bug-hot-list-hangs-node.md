# A hot list livelocked, and stopped its shard

State: fixed.

Found by two models, one testing overload and one checking histories. A list took 5,000 member changes per second, each with a condition on the manager's field.
After one pause of 2 s it committed nothing, and its shard could stay down for minutes after the load. A full bounded counter at 3,500 calls/s, and
`RequireKeyExists` with a field write at 400/s, collapsed with no fault.

## Cause

A waiting Prepare overtakes other waiters, so it usually has no predecessor. Every change of the key woke all such Prepares, and each searched all older locks.
Only reservations were ever refused, and `Flush` ran until no task was left, ahead of timeouts and store batches.

## Fix

| Part | Effect |
|---|---|
| Locks are indexed by name and by state. | A search or a change visits no waiter of other names. A part with a range or over 32 names is compared with all. |
| A waiter sleeps until the last of its holders ends or replies. | A batch of holders wakes it a few times, not once for each. |
| A Prepare behind 128 conflicting ones waits for the 128th. | A commit wakes as many with 900 waiters as with 300. |
| A key's locks are limited to half of the shard's free requests. | Every kind of waiter is bounded, and other keys are served. |
| The overload detection of Q6 also counts the Prepares of updates. | The excess is refused. |
| A Prepare gives up its turn after 0.6 s. | Capacity goes to attempts that can still commit. |
| `Flush` runs at most 1,024 tasks. | Timers, store batches, new input and `status` always run. |

Locks affect only progress, and a task could always be delayed at these points, so the safety argument is unchanged. The simulation draws both limits as low as 1.

What failed:

- The index and the limit alone left 404 commits/s on an overloaded machine. The queue took longer than the orphan timeout, so the other shards aborted each attempt
  before its turn. In the latency model, a full record at three times its capacity commits 106/s without the rule of 0.6 s, and 862/s with it.
- Refusing new calls only for 0.1 s after such a Prepare let thousands of retries accumulate until their deadlines. The key now admits 0.2 s of its write rate, until a second passes without a refusal.
- After a cut, clients resume their old calls gradually. Those kept passing the manager's write for 2 s, while it held back 8,000 younger ones, and the key was nearly idle. A long queue now passes with them.
- A queue of 150 ms starved bounded additions, whose batches are as large as the queue: 90/s in the model, against 730/s with at least 256 waiters.

Cost: a waiting lock is in up to three indexes. A commit that would have waited for more than about 0.6 s can now fail with `ErrOverloaded`.

## Tests

`lockcost_test.go` in the agent counts examinations, tasks and refusals. `TestConditionalCommitsKeepHalfOfCapacityInOverload` checks the goodput in the latency model.
