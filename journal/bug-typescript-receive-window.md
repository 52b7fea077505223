# Replies were limited to 64 KiB per round trip

State: fixed.

Found by a model testing the TypeScript client under faults.

## Symptom

With a round trip of 10 ms and reads of 10 MB/s, 832 of 1,320 calls failed.

## Cause

The client kept Node.js's default HTTP/2 windows, and all small calls share one stream.

## Fix

The windows of the connection and of each stream are 16 MiB, which is also the most that one connection buffers.

## Test

"the receive windows hold several MiB" in `clients/typescript/test/connection.test.ts`.
