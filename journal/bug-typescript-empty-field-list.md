# An empty list of fields returned the whole item

State: fixed.

Found by a model testing the TypeScript client under faults.

## Symptom

A read of `{ key, fields: [] }`, as for a user who may see no field, returned the value and all fields.

## Cause

Protobuf does not tell an empty list from none, which selects the whole item.

## Fix

The client refuses an empty list with `invalid_argument`. In Go and in JSON an empty list still selects the whole item, as documented: a Go slice that nothing was
appended to is nil, and protobuf encoders may write `"fields": []` for an absent list.

## Test

"an empty list of fields does not select the whole item" in `clients/typescript/test/client.test.ts`.
