# One down shard stopped the large calls of all shards

State: fixed.

Found by three models, testing the clients, the protocol and histories.

## Symptom

While callers read 7 MiB or wrote 1 MiB on a down shard, 40 of 40 large calls on a healthy shard failed.

## Cause

A waiting call kept its share of the client's 32 MiB for large commits, and of the coordinator's 128 MiB for large calls.

## Fix

By [the rule for parked calls](bug-blocked-key-exhausts-slots.md), it releases both, and a commit acquires the client's share again before its next attempt. Memory that a parked call
cannot release is bounded instead: half of the coordinator's budget, and half of the client's budget for replies. Further calls fail at once, and name the shard.

The library does not bound the bytes of parked commits. A bulk loader would otherwise see failures in every election.

## Test

`TestLargeCommitsPassThoseThatWaitForADownShard`, `TestParkedCallsHoldNoLargeShare`, `TestParkedCallsHoldAtMostHalfOfTheBudget` and
`TestParkedReadsLeaveHalfOfTheReplyBudget`. On real processes, 0 of 40, 0 of 600 and 0 of 300 healthy calls failed.
