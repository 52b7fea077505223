# The migration recipe erases a card's fields and counters

State: fixed.

Found by a model testing the recipes, in 2 of 2 runs. `convertCards` wrote the new value with `PutValue`, which replaces the whole item.

**Fix.** It writes the fields and counters back with `PutItem`. The closure has read the whole item, so a concurrent change of them restarts it.

**Test.** `TestRecipeMigrationResumesAndKeepsAConcurrentEdit` now gives one card a field and a counter.
