# A commit reports a refusal that follows from a stale read

State: fixed. 0.5.0 has it.

Found by a model checking histories, with no fault. A TypeScript closure compared a new counter with an old limit, and failed in 62 of 100 trials. A Go closure appended to a part of a list that was no longer
the current one, and got `ErrItemFull` in 9 of 200. Neither error holds in any serial order. A counter overflow did the same.

**Cause.** The first failure of round 1 ends the attempt, and hides a false condition on another key. Only Go closures handled that, and only for bounds (C10).

**Options.**

- Await the other Prepares. An agent reports only its first false condition, and the replies are of different moments.
- An attempt with only the conditions. It would have to be kept from committing, also by delegation.
- A check in the TypeScript client. Other callers of the API would keep the bug.
- A read after the refusal, within the commit. Chosen, as rule C15. It also repairs TypeScript clients of earlier releases.

**Argument.** The attempt is retracted before the read, and the read commits nothing. A one-shot commit reports a condition or bound that is false in a snapshot within the call, and its token covers that.
A limit is reported only if the reads hold afterward, so they held at the refusal, unless a field has changed and returned to its value in between.
Limits still count the undecided writes of other transactions, as documented.

**Cost.** One read, only for a commit with conditions that fails by a bound or a limit. That error now needs the shards of the conditions, as a success does.

**Tests.** `refusal_test.go`, and "a closure runs again if a counter bound fails" in TypeScript. The simulation's oracle now requires a state in which the bound is false and all conditions hold. Without the fix, seed 54 of `counters` fails.
