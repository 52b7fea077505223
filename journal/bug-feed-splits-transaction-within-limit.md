# A feed splits a transaction that fits a reply

State: fixed.

Found by a model testing the changes to feeds. One commit had a card, the removal of a member, and 105,000 fields under keys of 572 bytes. Release 0.5.0 sent it in one JSON response of 62.5 MiB.
`ScanChanges` sent 33 parts, of which the first has the card and the last the removal. A program for 0.5.0 knows neither `isPartial` nor `hasMoreWrites`, so it can act on the card with the old list. One that follows the present manual cannot.

**Cause.** `splitBatch` applied one upper bound of the JSON size to all codecs, and split for callers that cannot join the parts. With protobuf and short keys, that bound is about twice the real size (calculated).

**Fix.** Only a caller with the header `Jubilee-Transaction-Parts: 1` gets parts (F16). The TypeScript client sends it, and a coordinator of 0.5.0 ignores it.
Any other caller gets the transaction whole if its exact size in that caller's format is at most 64 MiB. A larger one ends the stream with `out_of_range`, after all earlier transactions.

Release 0.5.0 sent a transaction of any size whole, although its manual limits a reply to 64 MiB. Doing that again was rejected, because a commit of 5 MiB can need a response of 400 MiB.
The code is `out_of_range` because the manual of 0.5.0 answers it with a new snapshot, which passes the transaction. Its client would repeat `resource_exhausted` without end.

**Cost.** A program for 0.5.0 that accepted responses above 64 MiB now starts again from a snapshot at such a transaction, unless it is updated. Near the limit, a transaction's JSON is encoded twice.

**Tests.** `TestTransactionAboveTheReplyLimitContinuesFromEachPart` (mutation `F16.optIn`), `TestTransactionAboveTheReplyLimitEndsAScanThatAcceptsNoParts` (`F16.replyLimit`) and `TestReproduction/changes/feed-splits-transaction-within-limit`.
The first of those now sends the header to get parts. `public/feed-response-exceeds-reply-limit` reads with and without it: it checks the size of all responses, and also that the first call has every write.
