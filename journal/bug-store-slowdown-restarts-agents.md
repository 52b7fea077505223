# A sudden slowdown of an outside store restarted its agents

State: fixed.

- **Found** by a model reviewing [the fix for slow stores](bug-slow-store-serves-no-shard.md). After PostgreSQL's writes rose to 2.8 s, the first commit exceeded 59 s.
- **Causes.** A poll that follows a fast one had 3 s, but a renewal can wait for a write in progress and then for its own. Also, the other candidates tried to take each lease before
  its holder could state the new duration. Their writes waited for row locks, and failed together with their own renewals.
- **Fix.** A holder's poll gets 3 s more if another candidate is reporting and none has seen a later term. A node whose own renewal has exceeded 0.6 s waits 6 s more for the lease
  of a holder that still sends reports. Leases only prevent wasted work, so safety is unaffected.
- **Cost.** `status` reports a silent store after 6 s instead of 3 s. Within 6 s of a slow renewal, a running holder that has lost the store is replaced up to 6 s later.
- **Tests.** `TestSuddenSlowdownOfTheStoreRestartsNoAgent`, `TestHolderWithoutRepliesFromTheStoreWaitsLongerOnlyIfItHasNoSuccessor` and `TestCandidateWithSlowRenewalsWaitsLongerOnlyForARunningHolder`.

Three runs each on real processes, with 15 shards and a trigger that delays each PostgreSQL write by 2.8 s:

| Build | Agents stopped | First commit |
|---|---|---|
| Before | 17, 28, 33 | 56 s; twice over 59 s |
| Only the longer poll | 19, 27, 32 | 59 s; twice over 59 s |
| Both changes | 0, 0, 0 | 22 to 23 s |
