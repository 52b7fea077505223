# Large commits failed permanently after abandoned uploads

State: fixed.

Found by a model testing the TypeScript client under faults.

## Symptom

After 10 MB of uploads had timed out, every commit above 256 KiB ended unknown with `NGHTTP2_ENHANCE_YOUR_CALM`, although it committed. So did 100 concurrent commits of 4 MiB.

## Cause

Node.js counts unsent request data toward `maxSessionMemory`, 10 MB by default, and does not subtract that of a reset stream. Small calls kept the connection in use.

## Fix

The limit is in effect removed; `maxInFlight` bounds the calls. A connection on which a large request has failed is replaced, which frees its data and costs one handshake.

## Test

"large commits succeed after uploads were abandoned" in `clients/typescript/test/connection.test.ts`.
