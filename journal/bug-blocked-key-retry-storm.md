# The retries of one blocked key overloaded the healthy shards

State: fixed.

Found by a model testing a cluster under load.

## Symptom

At 70% load with one blocked counter, another client had 16 to 43% of its commits refused. Each blocked commit wrote and removed about 36 versions.

## Cause

After `BLOCKED`, a commit repeated its whole attempt on all shards until its deadline.

## Fix

Until the key is free, each attempt is a Prepare of that key alone, without a Begin. It is retracted whatever its reply, and its phase has no path to a Commit.
To the agents it is an attempt whose other messages were lost. The next whole attempt needs admission, by [the rule for parked calls](bug-blocked-key-exhausts-slots.md).

Waiting for the named shard would miss a key that an overwrite frees (G9). Polling with a Read would hold back the very put that frees it.
A blocked commit pays one more round and two more writes of the key once that is free.

## Test

`TestBlockedCommitRepeatsOnlyItsBlockedKey`, `TestRetryOfCommittedIDSucceedsWhileItsKeyIsBlocked`. In one run on real processes and a busy machine,
54 of 8,590 healthy commits were refused, all in the first 5 s.
