# The migration recipe never passes 100 large cards

State: open.

Found by a model that built a backend from the manual. With cards of 180,000 bytes, `migrateCards` failed with "request size in bytes ... exceeds the limit 16777216" in each of its runs, so it never reached later pages. With 100,000 bytes it finished.
The script passes some of its runs on 0.5.0.

**Suspected cause.** The recipe converts a fixed chunk of 100 keys in one commit (`examples/modeling/migration.go`).

No fix has been tried yet. Idea: halve a chunk after `ErrInvalidArgument`.

**Test.** `TestReproduction/user/migration-recipe-never-finishes` is expected to fail.
The figures above are of 0.5.0. The script showed the fault on 0.5.1 too.
