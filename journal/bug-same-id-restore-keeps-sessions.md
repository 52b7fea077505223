# A session continues in a history that lacks its writes

State: fixed. 0.5.0 has it. A session [whose last shard is intact](bug-token-misses-loss-of-other-shard.md) still continues.

Found by a model reading the fix for a restore into a new cluster, and reproduced on real processes. A Go session, a Go token and a TypeScript session each removed a member. The removal was then discarded in one of three ways:

- All nodes were erased, bootstrapped and restored from an earlier backup.
- The two nodes with the removal were erased, and `accept-loss --discard-writes` resumed from the third.
- etcd returned to an earlier copy, and `accept-loss --store` followed.

In each case all three posted a card without an error, and the member read the three cards.

**Cause.** A token has the position of one shard, but any later history passed the check of that position. A Go session had no position of its own: its token took the client's latest one, which is of the new history.

**Options.** Only the last was built.

- Refuse every position of an earlier history. That ends all tokens after an `accept-loss` that loses nothing.
- Mark the histories that may have lost writes. `--discard-writes` is needed whenever a majority is gone, also if the survivor has every write, so this ends too many as well.
- Compare in the client only. An idle client learns of the new history from the replies to the post, which a commit on one shard has passed by then.
- Compare the position with the stored leaders of the new history, and let a shard refuse a request whose session has not done that.

**Fix.** [The rules and their argument](../docs/internals/rollback-detection.md#sessions-and-later-histories). The format of tokens is unchanged, so those of 0.5.0 are checked too.
The marks of halted agents raise the write count of a lease, so an outside store needs one more key for the count that survived.

The command line has one stored session, which its user cannot replace. Its reads continue with a warning, and its next write fails and ends it.

**Cost.** No further message in an ordinary call. A request of a session with a history has 3 more bytes, or 10 after a new history, and a reply takes one more uncontended lock. Throughput was not measured.
After a new history, each client repeats the requests that were refused meanwhile, and probes each shard once more. A token is refused if its shard has lost any entry up to its position, even one of another session.

**Limits.** The check of a token is skipped while its shard does not answer for 1 s, and uses only the current leader if the query for the earlier ones is lost. Tokens of format 1 and of feed batches have no position.

**Tests.** `losthistory_test.go` in `placementtest`, and the detectors of the mutations `history.*`. `token.test.ts` covers the TypeScript client.
`TestHaltLastsUntilTheLossIsAccepted` and `TestAcceptedLossExpiresFeedCursors` expected a `put` to succeed in the session whose write was lost. They now expect one refusal before it.
