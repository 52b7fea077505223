# Coordinator: strict decoding and admission

## Problem

Each API error code is a claim about the transaction, so a library default that picks the wrong code is a wrong answer.
Reading the source of Connect 1.21 showed these conflicts with the API's contract:

| Connect's default | Consequence | What we do |
|---|---|---|
| The JSON codec discards unknown fields | A misspelled `conditions` commits unconditionally | Own codec, registered also under `json; charset=utf-8`, which is a separate codec name |
| Binary decoding skips unknown fields and keeps the last member of a oneof | The same, from a newer client | One pass over the wire format before decoding |
| `WithReadMaxBytes` reports `resource_exhausted` | The caller retries forever | The body reader and the gzip reader return `invalid_argument`; Connect passes a reader's `*connect.Error` through |
| Interceptors run after the body is read | Unauthenticated callers use memory | Authentication in the HTTP handler |
| Replies are compressed if the client accepts gzip, as most do by default | CPU for values that often do not compress | Replies are never compressed |
| protojson errors quote the input value | Stored values in errors and logs | Only the position and the field name are kept |

`BenchmarkCodec`, on a request with six values of 500 random bytes (three runs on a heavily loaded 32-core machine):

| Step | Time |
|---|---|
| Binary decoding alone | 6.3-6.5 µs |
| Binary decoding with the strict pass | 7.7-7.8 µs |
| Strict JSON decoding | 53-54 µs |
| gzip of the same bytes, which a compressed reply would add | 88-113 µs |

## Decisions

- **Bytes are reserved as they are read**, not from `Content-Length`, which gRPC does not send. Reserving the 32 MiB maximum for each
  call of unknown size would admit 8 calls in 256 MiB. The decompressor has no access to the call, so a compressed body
  reserves 1,032 times its size, DEFLATE's largest ratio, until it is decoded.
- **A refused body is drained**, up to 256 MiB. A client that writes everything before it reads would otherwise get a reset, and
  must then treat a definite refusal as unknown.
- **The caller's deadline is shortened** by a tenth, at most 100 ms. With equal deadlines the caller's own timer fires
  first, and it never sees which shard was unavailable.
- **`fieldExists.exists` is required.** With a plain bool, `{"fieldExists": {"field": "ana"}}` would mean "ana is absent" and
  invert an access check.
- **An ID that expires after its Commit message was sent is `unavailable`**, not `out_of_range`, which claims that the call
  executed nothing.

## A wrong guess: a byte limit bounds memory

An empty write is 2 bytes on the wire and about 80 in memory. One 32 MiB request of empty writes raised the coordinator's peak
resident size from 32 MB to 1,365 MB and took 4.4 s to refuse. Counting list elements before decoding, with a limit of 2^20, gives 99 MB and 0.4 s
(one run each). JSON is counted by a scan for commas inside arrays, which runs only on bodies above 1 MiB. A request just under the element limit still
allocates about 80 MB (calculated) that the byte budget does not see.
