# An overwrite of a blocked field was refused if it also added to a counter

State: fixed.

Found by a model testing cut-off shards. A commit that deleted a blocked field and decremented a counter of another name timed out, and the field stayed unreadable.

**Cause.** G9 compared whole writes, and one with any addition replaced nothing.

**Fix.** G9 compares operations. A write needs no outcome of a version if it replaces each operation that it overlaps. Those are dropped when it commits, and the version keeps the others.

**Cost.** None in formats or messages. An addition to a blocked name still waits.

**Tests.** `TestOverwritesFreeRandomMixtures` and `TestRaceAdditionDoesNotOverwriteField`; the mutations `G9.*`.
