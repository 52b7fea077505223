# One wide read doubled the memory of every node

State: fixed.

Found by a model testing faults that users of similar systems have reported. A read of one member in each of 120 lists of 90,000 took nodes of 512 MiB to 668, 810 and 965 MiB.

**Cause.** A request pinned all its keys and loaded each whole item at once. Only the reply had a limit. A Prepare did the same.

**Fix.** The agents of a process share a budget of a sixth ([now a ninth](bug-load-budget-deadlock.md)) of its memory for the large keys that they have loaded and cannot evict yet. Each decoded record or chunk is charged.
A load beyond the budget is discarded, and repeated once there is room. A request that holds large keys and gets no room within 1 s fails as overloaded.
Sizes are unknown before a Get, so a request loads only a few keys at a time: 2 to 8 on a node of 512 MiB, and more in proportion to memory.
A charge ends when its key can be evicted, or after 2 s, so that keys in constant use do not stop other loads.

Answering the read from partial items would avoid the refusal, but a key must stay whole in memory until its refresh ends (R1).

**Cost.** Such a request is refused on a small node, and a read is [now split](bug-wide-read-is-refused.md). A wide request for cold keys takes more round trips to the store there.
The same read now fails after 1 s, with peak resident memory of 429 to 488 MiB, against 423 MiB before it. No cgroup limit was applied.

**Tests.** `TestWideRequestBeyondLoadBudgetIsRefused`, `TestConcurrentReadsWaitForLoadBudget` and `TestStoppedAgentReleasesLoadBudget`.
