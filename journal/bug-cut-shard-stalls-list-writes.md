# A cut-off shard delays the writes of a healthy list

State: fixed. 0.5.0 has it.

Found by a model testing overload, memory and scale. One of 160 shards was cut off, while a list on another got 500 field writes per second. Twice per second, a new client wrote a field with its status key on the cut-off shard.
The median of the healthy writes rose from 5 ms to 350, 465 and 492 ms, and the slowest took 3.7 s. None failed.

**Cause.** A new client does not know that the shard is down, so it stores a version. Writes of other fields wait for its retraction or its maxCommitTs ([C2](latency-makes-work.md#a-cut-off-shard-moved-all-clocks)).
The agent knew, but held such a Prepare back only on a key with 128 versions, and only for 1.5 s. So the Prepare of a crashed client always got through.

**Fix.** Rule C16 holds it back on any key, until the status shard answers the agent or the writer. Timeouts of queries count even if a retraction has ended the attempt.
The rule only delays a Prepare before it has any effect, so safety does not depend on it.

**Options.**

- Refusing such a Prepare would stop commits whenever only the link between the two agents has failed. So the writer confirms its Begin, which a crashed or cut-off one never does.
  That is a field of Inheritance, because relays and agents of 0.5.0 accept that message.
- With suspicion after one timeout, 581 updates of one key failed at 10% message loss, against 480 after two. It now takes two, except on a busy key, and never concerns the agent's own shard.

**Result.** In the script, the median during the cut fell from 304 ms to 5 ms, and the slowest write took 61 ms.

**Cost.** A Prepare has two more bytes. While only the agent's link has failed, a commit takes one more round.

**What remains.** An agent needs one or two such versions to suspect the shard, and those in progress at the cut cannot be avoided. Each delays the list once: until its retraction, or for 1.5 s after a crash.
Clients of 0.5.0 keep the old rule. [A shard that is only slow](bug-slow-status-shard-delays-list.md) has another cause: its versions commit, so they must be stored.

**Tests.** `TestNewWritersOfCutOffShardDoNotDelayList` requires twice the normal p99, also if the clients crash. `TestWriterConfirmsStatusShardThatOnlyTheAgentCannotReach`, and `TestReproduction/limits/cut-shard-stalls-list-writes`.
