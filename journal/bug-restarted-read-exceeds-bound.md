# A read that restarted in its ninth round took eleven

State: fixed.

Found by the final run of new seeds: 22353473 and 22737226 at 2d91e389, two of 800,000. Both reported `read-progress`. The reads' results were correct.

**Cause.** An agent had evicted a key with its history, so it refused the ReadAt of the ninth round as too old. The reader fetched all keys in another ordinary round, and only then sent the synchronized one.

**Fix.** A one-shot read without references that restarts after its last ordinary round fetches its keys in the synchronized round (V5).

**Safety.** That round reads every key anew, and uses no earlier state. Rule R8 already fetches keys in it. Only the choice between two kinds of round changes.

**Cost.** Such a read pauses the writes of its keys one round earlier, or in a case where the ordinary round would have sufficed.

**Test.** `TestRestartAfterTheLastOrdinaryRoundIsSynchronized` failed before, and detects the mutation `V5.restart`. Both seeds pass.
