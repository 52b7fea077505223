# A call on many large items is refused on a small node

State: not reached.

Found by a model reviewing the fix of [wide-read-exceeds-memory-limit](bug-wide-read-exceeds-memory-limit.md).

**Symptom.** A call's uncached items on one node exceed a ninth of that node's memory budget. It fails as overloaded even on an idle cluster, however little of them it reads. Smaller calls work.

**Cause.** The call is within the API's limits, and the node has the documented minimum of memory. A key must stay whole in memory until its refresh ends (R1), so a fix changes the read protocol.

**Test.** `TestSmallReadOfItemsBeyondLoadBudgetIsAnswered` is expected to fail.
