# One call with deflate broke a gRPC channel

State: fixed.

- **Found** by a model testing the API with Python's gRPC. After one refused call with deflate, 200 of 200 plain commits failed although they committed.
- **Cause.** Connect's refusal has an empty `grpc-encoding`, which entered the HPACK table. The C library treats that entry as invalid, apparently also where later replies refer to it.
- **Fix.** The server omits an empty `grpc-encoding`. It has no cost.
- **Tests.** `TestEmptyGRPCEncodingIsOmitted`.
