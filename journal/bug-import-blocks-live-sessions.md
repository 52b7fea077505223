# An import expired the commits in progress of its target

State: fixed.

Found by a model testing the operator's tools. An export with one ID from a clock 2 s ahead was imported at once. Up to 189 of 256 sessions of the target got an unknown outcome that could never be settled.

**Cause.** A shard raised importHorizon as soon as the cluster time reached it (S10), and so expired IDs that were milliseconds old.

**Fix.** It waits until 1 s after that time, and up to 10 s, the default timeout of a call, while it has a recently used status record of an older, undecided ID.

**Cost.** The import of a new export starts that much later. A commit that takes longer, or an older unknown commit that nobody has settled, still expires: no shard can tell it from a retry of an exported one.

**Test.** `TestImportHorizonWaitsForCommitsInProgress`.
