# Begin inside the home shard's Prepare

The rule is C12 of [commit.md](../docs/internals/protocol/commit.md).

## The problem

A generated ID has its status key on the shard of one of its keys (T3), usually the hottest. That shard got two requests at the same moment, and sent two replies.
In the [scale model](tickets.md#the-model), Begin and its reply were 1.0 of the 18.7 messages per transaction.

## Options

| Design | Why, or why not |
|---|---|
| One message with two requests, and both kinds of reply | The writer's rules for a caller's ID depend on which reply comes first, and on a Begin that outlives a failed Prepare. Each would need a second form. |
| No reply to a successful Begin | A lost Begin would be found only by the Commit. |
| **An optional Begin in the Prepare, and an ordinary one whenever the reply does not confirm it** | The agent has one new case and no new request object. An expired ID, an abort, a retry or a takeover costs one more round trip, and follows C1 unchanged. |

## Safety argument

- The agent writes PENDING under the conditions of C1's first case: attempt 1, no record in memory, an ID that is neither expired, importable nor from the future, and a CAS that expects no record.
  So each write of C12 is one that a Begin with the same arrival would have made. A late copy is a late Begin.
- The reply UNDECIDED to a Begin never guaranteed anything: C5 and C6 commit only a PENDING record that the same agent wrote. `is_begun` replaces that reply.
- A failed Prepare tells the writer nothing of the Begin. For a generated ID it never awaited that reply after a failure, since nobody else can have committed the ID.
- N4 needs a Begin that is sent after the submission and after the watermarks of V4. The Prepare is sent at the same moment as the Begin was.

An agent of 0.4.0 would ignore the field, and the writer would send Begin afterwards. The gate only saves that round trip.
