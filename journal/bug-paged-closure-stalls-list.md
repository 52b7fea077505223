# A closure that paged through a hot list stopped its writes

State: fixed.

Found by a model testing the protocol. One closure read the 20 pages of a list with 5,000 writes per second. It timed out, and up to 90% of the writes failed.

**Cause.** Each waiting write searched all older ones, and a page whose end had moved reset every lock of the key. Each run also locked its pages one at a time, because an insertion shifts
all later pages. It waited for the writes of each page while it held the earlier ones, and outlasted their leases.

**Fix.** The [indexed lock queue](bug-hot-list-hangs-node.md) removed the searches, but the closure still took 3 or 4 runs and up to 6.5 s. After a restart it now locks and fetches the item once,
as [a read-only closure](bug-paged-snapshot-starves.md) does. It commits in its second run, within 0.4 s, and none of 50,215 writes fails.

**Cost.** From its second run on, such a closure delays the writes outside its pages too. Its conditions still cover only the pages that it has read.

**Test.** `TestClosureOverPagesOfBusyListEndsInItsSecondRun`.
