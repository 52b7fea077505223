# RunReadOnly over the pages of a changing list timed out

State: fixed.

Found by two models, testing the protocol and checking histories. With 200 to 500 writes per second on a list, most such closures failed after 10 s and about 300 runs.

**Cause.** Each page raised the snapshot, so any write restarted the closure. The prefetch of the next run had the old `StartAfter` values, which the write had shifted.

**Fix.** After a restart, the first read fetches the whole item of a key that had several pages, and the client derives each page from it. That page is what the shard would have sent in the same reply,
with the same validity range, and later rounds check it like any other (R5). Reading later pages with ReadAt instead would fail whenever a run outlasts the 1 s of retained history.

**Cost.** The second run transfers the whole item, even if it reads only two pages. The items of one closure count toward the reply limit of 64 MiB. In the original case, 171 of 171 closures end within two runs.

**Test.** `TestClosureOverPagesOfBusyListEndsInItsSecondRun`.
