# Bugs in the transport, the router and the node

| Symptom | Cause | Fix | Regression test |
|---|---|---|---|
| The first real `up` never became ready, and nodes logged a different protobuf error for each admin request. | For a oneof that holds a nil message, vtprotobuf's `SizeVT` counts 3 bytes that the marshaller does not fill. Frames are marshalled back to front into a recycled buffer, so the payload began with stale bytes of an earlier message. | The admin client never sends nil. The transport refuses any payload that does not fill its frame, which also keeps one connection's bytes from reaching another. | `TestPayloadThatLeavesAGapIsNotSent`; every test of `internal/server/node` waits with nil options |
