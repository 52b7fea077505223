# A TypeScript watch warns late after it discards a snapshot

State: fixed.

Found by a model testing watches during an overload, on real processes. No data is wrong, and a failed condition is never discarded.

**Symptom.** Reads are slow, and the watch's session advances while a snapshot is in transit. The watch then stays outdated for over the 10 s of rule W7, without `onInterruption`.
On a link with 3.7 s each way it took 11.1 s, and 3.7 s if the session did not advance. One wait in an overload of 204 shards took 14.0 s; that its cause was the same is inferred.

**Cause.** `ItemWatch` discards the snapshot and opens a new stream, which reports nothing for another 9 to 10 s. The replaced stream has delivered its snapshot, so it reports nothing either.

**Fix.** When the snapshot of a waiting loop is discarded, the watch reports an interruption unless the next one arrives within 1 s. The discarded one can already be 9 s late.
The case above now reports after 4.7 s.

**Cost.** If a new stream takes over 1 s for its snapshot, each discard is reported.

**Tests.** `TestReproduction/sessions/typescript-watch-warns-late-after-discard`, and in `watch.test.ts` "a watch reports a discarded snapshot whose replacement is late".
