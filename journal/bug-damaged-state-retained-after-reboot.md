# Corruption after an outage of 10 s left a permanent copy of the data

State: fixed.

Found by a model testing recovery. A node that found a corrupt file after its demotion kept the damaged state as `retained-1`, which no purge reaches, although both other replicas were intact.

**Cause.** Recovery retained that state whenever the shard had two voters.

**Fix.** It does so only if another voter has lost data, or if no other of two voters is known to be current. One such voter has every commit. It costs nothing.

**Test.** `TestDamagedStateIsNotRetainedWhileAVoterOfTwoIsCurrent`. The tester's script passes.
