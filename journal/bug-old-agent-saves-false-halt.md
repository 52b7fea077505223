# An agent of 0.4.0 saves a false halt in a finalized cluster

State: open.

Found by a model that reviewed [the finalization](rolling-upgrades.md). Three agents started while their store was down, one of them with release 0.4.0.
All shards served once the store returned. That agent was then upgraded, and all three halted. It was the first attempt.

- **Effect.** No shard serves until `node accept-loss --store`. No write is lost, and no answer is wrong.
- **Cause.** Release 0.4.0 exits if it cannot decode a lease at its start. Later it takes that for a wrong store, and saves a halt in its state file.
  This release keeps the halts in such files, and spreads them. An old agent that resumes from a pause after the finalization halts too.
- **Why it is open.** The file states neither the cause of the halt nor the release that wrote it, and ignoring a true halt would serve lost state.
  A fix must mark the files of this release, and prove that no true halt precedes a finalized lease. The case ends with the support for 0.4.0.
  A model found by reading that no such proof exists: 0.4.0 loads a true halt of 0.5.0 and saves it in the same form, and the store may have been down too early for its mark.
  A file that 0.4.0 cannot decode is no fence either: its `LoadStateFile` logs a warning, and the next save replaces the file.
- **Test.** `TestOldAgentThatHaltedOnAFinalizedLeaseCanBeUpgraded` is an expected failure. A fix must move `TestHaltsInStateFilesOfTheEarlierReleaseAreKept` to a store that is not finalized.
