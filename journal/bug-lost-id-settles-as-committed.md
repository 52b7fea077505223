# The ID of a lost commit settles as committed

State: fixed. 0.5.0 has it. The limits are below.

Found by a model reading the [caveats of the manual](caveats-of-0.5.md), and reproduced on six node processes with two shards. 24 `put` commands committed, each under its own ID.
The three nodes of shard 1 were erased, and `node bootstrap --discard-writes` followed.

| Write | `settle` before the fix | After it |
|---|---|---|
| Lost, status record intact | 8 committed, and their retries succeeded without writing | expired |
| Intact, status record lost | 7 aborted | expired |
| Both lost | 3 aborted | expired |
| Both intact | 6 committed | expired |

The second row was not known. A retry in place of `settle` finds no status record there, so it would apply the writes again.

**Cause.** A status record and the writes are on different shards, which lose data independently. No shard learned of another's loss, and a resumed shard took a missing record for an unused ID.

**Options.** Only the last was built.

- Raise idHorizon, as a restore does. It keeps answering COMMITTED until the record is collected, and it misses IDs from the future.
- Raise importHorizon alone. It ends the second row, but keeps each COMMITTED record's answer.
- Expire only the commits that wrote to a changed shard. A repeated command no longer knows those shards, and `--store` changes all.
- Let a resumed shard derive the horizon from its history ID. That is the time of the operator's machine, so a fast clock would refuse all new IDs. Intact shards need a request anyway.
- Raise importHorizon, and replace the answers to applications: [S14](../docs/internals/protocol/snapshots.md).

**Safety.** Let the command have succeeded, so that every shard has stored its lossHorizon and lossTs. It read both after the resumption.

1. An application learns an outcome from Begin, from a query for the final attempt, or from the commit of an attempt that its own call has begun. Such a call overlaps the loss. A poll that finds a commit is followed by such a query.
2. The first two pass an ownership check, so a deposed agent cannot answer from an older shard record.
3. A commit from before the loss has a commitTs of its status shard, which is at most that shard's lossTs (O1). So it is expired, whatever the time in its ID.
4. An ID below lossHorizon is never reported as aborted, and neither begins nor commits (S10). So neither a lost status record nor a lost Prepare has an effect.
5. The rule changes no status record, and no answer about another attempt. Versions are thus resolved and collected as before. "Expired" promises nothing, and a writer already handles it in each phase (C8, C9).

**Cost.** The outcomes of intact transactions expire too, also if `--discard-writes` has lost nothing. The command takes 1 to 10 s longer, and fails while any shard is down.
Settling or retrying a committed ID now takes an ownership check, which is one shared Get. That latency was not measured. An ordinary commit has no further step.
The shard record has two more fields. `settle --json` still prints the version of an expired commit, which an export of abandoned data needs.

**Limits.**

- Calls during the command, and IDs ahead of the cluster time, needed [a second fix](bug-id-expiry-after-a-loss-has-gaps.md).
- For a custom store or `--external-agents`, the operator must run the second command that the first one names.
- An agent of 0.5.0 refuses the request, and drops both fields when it takes a shard. A client of 0.5.0 believes a poll.
- A [session without an unknown commit](bug-token-misses-loss-of-other-shard.md) names no ID, so this rule does not end it.

**Tests.** `TestIDsExpireWithTheLossOfOneShard`, `TestIDsExpireWithTheLossOfAMajority`, `TestHaltLastsUntilTheLossIsAccepted`, and the detectors of the mutations `S14.*`.
The audit reported every expiry within `id_retention`. It now permits one for an ID from before the end of an acceptance.
