# A feed's pause delays conditions on keys outside the feed

State: open.

Found by a model testing [the atomic units](bug-feed-card-precedes-removal.md). Some commits wrote a card and a field outside the feed. Others had only a condition on that field, and took up to 639 ms instead of 104 ms, while a consumer at a round trip of 360 ms paused the cards.

**Cause.** A pause delays the reply to a Prepare that has stored its versions, so the transaction stays undecided on all its keys. A condition on one waits until the pause ends, or its blocker timeout (Q7) aborts that attempt. The manual had claimed that other keys never wait.

**What has changed.** [A distant consumer](bug-distant-feed-consumer-gets-nothing.md) no longer lengthens the pause, which now lasts two round trips of at most 50 ms, or those within the cluster. The same run took up to 287 ms, against 168 ms without the condition.

**Why the rest stays.** The Prepares of a transaction run in parallel, and a shard without a key of the feed cannot know that another will pause. Preparing the feed's keys first would add a round to every such commit, also without a consumer.

**Test.** `TestPausedTransactionDoesNotDelayAConditionOutsideTheFeed`, which is expected to fail.
