# A slow TypeScript consumer never completes a feed's snapshot

State: open.

Found by a model that built a backend from the manual. A consumer indexed 130 cards of 1,000 bytes per second, of 40,000. It got `out_of_range` after 124 s and 15,997 items, in 3 of 3 runs, and again after the recipe's restart. At 400 per second it completed.

**Suspected cause.** The client accepts a window of 16 MiB as one chunk (`http2session.ts`), so the coordinator's write makes no progress until the consumer has used all of it. The write times out after 60 s, and the pin expires 30 s later.

No fix has been tried yet. Idea: use a small receive window for scans, or renew the pin while the connection answers pings.

**Test.** `TestReproduction/user/typescript-snapshot-never-completes` is expected to fail.
The figures above are of 0.5.0. The script showed the fault on 0.5.1 too.
