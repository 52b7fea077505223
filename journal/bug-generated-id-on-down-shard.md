# A generated ID put the status of healthy keys on a down shard

State: fixed.

Found by a model testing the clients.

## Symptom

With half of the shards down, 96 of 120 TypeScript commits of a healthy key failed, and each unknown outcome blocked its session. `commit --generate-id` failed in 5 of 10 runs.

## Cause

Both used a random UUID, whose status shard is random.

## Fix

The command leaves the ID to the library. The TypeScript client moves its ID to the shard of the first key. It learns the shard count from `NewTransactionId`,
before its first commit and then once a minute, which costs those commits a round trip.

It repeats two hash formulas of the Go package `record`, with the library `xxhash-wasm`. Asking a coordinator for each ID would double the calls of every commit.

## Test

"a generated ID needs no shard but that of the first key" in `clients/typescript/test/isolation.test.ts`. On real processes, 0 of 130 commits failed.
