# A sudden slowdown of an outside store restarts its agents

State: not reached.

- **Found** by a model reviewing [the fix for slow stores](bug-slow-store-serves-no-shard.md). After PostgreSQL's writes rose to 2.8 s, the first commit exceeded 59 s.
- **Cause.** A poll that follows a fast one has 3 s, but a renewal can wait for a write in progress and then for its own. The holder then stops its agent,
  which must start again on the slow store. How much of the 59 s that explains was not measured: later commits took 20 to 42 s.
- **Fix to try.** Keep the agent through one poll that ends by its own timeout. A holder that has lost the store would then redirect its clients later.
- **Test.** `TestSuddenSlowdownOfTheStoreRestartsNoAgent`, an expected failure. It shows the restart, not the latency.
