# Calls to a down shard filled the TypeScript client

State: fixed.

Found by a model testing the clients.

## Symptom

With 1,500 reads per second of a down shard, 908 of 2,000 reads of a healthy one were refused.

## Cause

A call kept its slot of `maxInFlight` for all 10 s of its retries.

## Fix

Calls whose attempt has named an unavailable shard get half of the slots, and further ones end with that error. The client learns of the shard only when the first attempt
times out. So that timeout is 250 ms instead of 2 s while such calls are filling the client.

Nothing is known in the first 2 s of an outage. More than 4,096 calls per second to the shard, from one process, still fill the client for that time.

## Test

"calls that wait for an unavailable shard leave half of maxInFlight" in `clients/typescript/test/isolation.test.ts`. On real processes, 0 of 2,000 reads failed.
