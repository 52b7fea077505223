# A slow TypeScript consumer never completed a feed's snapshot

State: fixed.

Found by a model that built a backend from the manual. A consumer indexed 130 cards of 1,000 bytes per second, of 40,000. It got `out_of_range` after 124 s and 15,997 items, in 3 of 3 runs, and again after the recipe's restart.

**Cause.** The client accepts a window of 16 MiB as one chunk, so the coordinator's write made no progress until the consumer had used all of it. The write timed out after 60 s, and the pin expired 30 s later.

**Fix.** A scan's writes have no timeout, over HTTP/2 and HTTP/1.1. A stream that has made no progress for 60 s ends only if the coordinator has just refused another scan, so stuck consumers still cannot keep its slots.
Scans hold nothing of the budget of calls, so they also no longer end after 2 s while that is low. The script's snapshot completes in 309 s, with the unchanged client.

A smaller window in the client was rejected: it only lowers the rate at which the snapshot fails, and not for other clients.

**Cost.** A stuck consumer of the API keeps its snapshot while it stays connected, as one of the library does, [unless another needs its pin](bug-stalled-scans-keep-snapshots.md). [The feed's retention and a purge end that](bug-stuck-snapshot-consumer-keeps-deleted-data.md).
An HTTP/2 connection without any input, not even a ping, still ends after 10 minutes. A proxy can have timeouts of its own.

**Tests.** `TestOnlyItsOwnPolicyEndsAReplyWithoutTransferTimeout`, `TestStuckScanHoldsNoEncodingAndYieldsItsSlotOnlyToARefusedOne` and `TestReproduction/user/typescript-snapshot-never-completes`.
