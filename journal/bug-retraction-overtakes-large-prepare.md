# A retraction misses its large Prepare

State: fixed. It also covers late-prepare-blocks-overwritten-field.

Found by a model testing isolation. Shard 1 was cut off, and 100 commits with their status key there each wrote 400 KB to a healthy shard. All were retracted, yet 15 s later 46 to 87 of those keys were blocked.
A write that followed the failed calls did not always free its field, because a late version was added above it.

**Causes.**

1. A Resolve passes the large Prepares in the client's connection and in the node's queue. The agent ignored the retraction of an attempt that it did not track.
2. The backlog makes the leader silent, so the route moves to a follower. That drops the Resolve, which has no retransmission.

**Options.**

| Option | Verdict |
|---|---|
| The node's queue remembers 256 retractions while it is in use (c06a2b86) | It passes the 100 commits, but 127 of 1,000 keys with 100 KB stay blocked. Deleted. |
| **The agent remembers retractions and aborts, and a Resolve also goes to the silent leader** | Chosen. No key stayed blocked, in three runs of each size. |
| Acknowledge retractions, or repeat one after a late reply | The shard would still write the version, and a closed client repeats nothing. Not built. |
| Remove the Prepare from the client's connection too | It saves only the upload. Not built. |

**Why it is safe.** A Resolve without a commitTs means that the attempt never commits (C7, C8), and the agent already fails the Prepares in progress in the same way. A collision of the 64-bit hashes refuses a live attempt, whose writer retries.
A copy of a Resolve equals a duplicated message. No message changes.

**Cost.** One lookup per Prepare, and about 70 KB for an agent that has seen 3,584 aborts (computed). While a route has left its leader, each Resolve is sent up to three times.

**What remains.** The set is in memory. A Prepare that arrives after 1,792 further aborts on its shard, or at a new agent, may add its version. So does a version remain whose retraction is lost with a connection or a leader.
Such a key waits for the status shard, as the known issue key-blocked-by-status-shard describes.

**Tests.** `TestPrepareAfterItsRetractionAddsNoVersion`, `TestResolveAlsoReachesASilentLeader` and `TestPreparesOfARetractedAttemptAreNotExecuted`, with the mutations C8.latePrepare, C8.silentLeader and C14.drop.
