# An agent that started first hid a rollback of the store from the others

State: fixed.

Found by a model testing outside stores. Agent 3 was down while a member was removed. The others stopped, an earlier dump was restored, and agent 3
started 10 s before them. Their files counted the lost writes, but they joined without an alarm, and the member was back.

**Cause.** Agents compared only the magnitudes of the term and the write count, and agent 3's renewals overtook both. A peer's report could also
replace a saved position before any record had been compared with it.

**Fix.** The lease record counts the writes of each candidate separately, so no number of terms or writes by one candidate hides the lost writes of another.
For a former holder that returns without its file, it also keeps the process and the last write count of the 16 previous terms. Both only grow in one history,
so neither raises a false alarm. A saved position stays in the file until it has been compared.

Earlier terms are in [separate keys](bug-outside-store-rollback-undetected.md).

**Cost.** The lease record grows by 216 bytes, and a report by 24 bytes per shard.

**Tests.** `TestAgentThatStartsFirstDoesNotHideARollback`.
