# Large reads never recovered from a slow link

State: fixed.

Found by a model testing the network. After 15 s at a tenth of the bandwidth, all reads of a client timed out for as long as its normal load lasted.

The node queued large replies without a limit in time, so the link carried only replies whose calls had ended. A copy of a request also produced the
whole reply again while the first was in the socket's buffers.

A Read now carries the remaining timeout. A large reply that has waited for three quarters of it is replaced by a refusal that says so. A written reply counts as queued
for 3 s more, so a copy gets only IN_PROGRESS. A bound on the queue's drain time was rejected on paper, since it would refuse calls that have long timeouts.

**Cost:** 4 bytes in each Read and its reply. A large reply that a relay loses is repeated up to 3 s later. A retransmitted Read has the timeout of its first copy, so its reply can wait longer than its call.

Tests: `TestLargeReplyIsSentOnceAndOnlyWhileItIsAwaited` in `internal/network/relay`, `TestWrittenReplyIsNotSentAgainAtOnce` in `internal/network/transport`,
and `TestReplyToAReadCarriesTheRemainingTimeout` in `internal/client/writerhost`.
