# A feed splits a transaction that fits a reply

State: open.

Found by a model testing the changes to feeds. One commit had a card, the removal of a member, and 105,000 fields under keys of 572 bytes. Release 0.5.0 sent it in one JSON response of 62.5 MiB.
`ScanChanges` now sends 33 parts, of which the first has the card and the last the removal. A program for 0.5.0 knows neither `isPartial` nor `hasMoreWrites`, so it can act on the card with the old list. One that follows the present manual cannot.

**Cause.** `splitBatch` applies one upper bound of the JSON size to all codecs, and splits for callers that cannot join the parts. With protobuf and short keys, that bound is about twice the real size (calculated).

**Possible fix, not tried.** Split by the size in the caller's codec. Above the limit, end the stream with an error unless the caller has announced that it joins parts.

**Test.** `TestReproduction/changes/feed-splits-transaction-within-limit`.
