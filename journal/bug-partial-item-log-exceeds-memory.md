# The log of a partial item grows until no node can load it

State: fixed.

Found by a model testing the transaction protocol. After one wide commit had made a 7 MB item partial (L4), 4,000 overwrites of one field grew its chunk log to about 800 MB. The next full load needed 1,392 MiB.
Each successor loads the key by itself, so on nodes of 512 MiB all replicas died in turn, with no request.

**Cause.** Two mistakes. The rewrite of a long log was skipped while the item lacked entries, and nothing ever loaded them. A load requested all chunks at once, and kept all of them decoded.

**Fix.**

- A load reads ahead 8 to 64 chunks, about 8 MiB by the size of the latest, and applies them in order as they arrive. Its charge falls by what each chunk overwrites. So a log that release 0.5.0 has written loads in about the size of its item.
- A log of three times its item's size is rewritten at the end of any load, and a partial item is loaded when its log reaches that size. The rewrite starts before any request can omit the entries again, and abandons an append in progress, which the collector already handles (L3).

**Why it is safe.** The chunks are applied in the same order as before, and a missing one still restarts the load (L2). The rewrite is the existing one of L1, on a complete item. The overlay has every change since the stored runs, whether or not an append was in progress.

**Options.** Refusing to omit the entries of an item with a long log would have failed the wide commits that L4 exists for. The usual factor of two would make most loads of an ordinary item rewrite it, since a log can be a little above that.

**Cost.** An item of more than 32 chunks needs several rounds of the store. That is one above about 130 KB of appended fields, or 8 MB written whole. This was not timed. If the load budget stays full, the log grows on disk until it has room.

**Tests.** `TestLogOfPartialItemIsBounded` and `TestLongLogLoadsWithinBudgetAndIsRewritten`. The reproduction passed 3 of 3 runs: the read took 7 to 11 ms, and the peak was 383 to 387 MiB.
