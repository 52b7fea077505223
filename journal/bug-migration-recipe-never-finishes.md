# The migration recipe never passes 100 large cards

State: fixed.

Found by a model that built a backend from the manual. With cards of 180,000 bytes, `migrateCards` failed with "request size in bytes ... exceeds the limit 16777216" in each of its runs, so it never reached later pages. With 100,000 bytes it finished.
The script passes some of its runs on 0.5.0.

**Cause.** The recipe converts a fixed chunk of 100 keys in one commit (`examples/modeling/migration.go`).

The read of a chunk can exceed the 64 MiB of a reply too, and `convert` can enlarge the cards.

**Fix.** `convertCards` halves its keys after any error, and returns the error of a single card with its key. A timeout counts too, since a slow link may never carry a large chunk in time.
A repetition is safe, because `convert` leaves a converted card alone.

**Rejected.** No fixed chunk above 2 fits items of 8 MiB, and such a chunk makes the usual job 50 times as many commits.

**Cost.** Large cards are read several times. During an outage, the job returns its error after up to seven timeouts instead of one.

**Tests.** The three cases of `TestMigrationConvertsLargeCards` failed before the fix. Also `TestMigrationReportsAnInvalidCard` and `TestReproduction/user/migration-recipe-never-finishes`.
