# An etcd leader that had removed itself returned stale reads

State: fixed.

A model found it among the manual's limits. The leader of two etcd 3.7.4 members removed itself and was paused, while the other accepted a write. It then returned the old value in 5 of 30 runs, with an election timeout of 200 ms.

**Cause.** With one voter left, that leader confirms a read without asking anyone.

**Fix.** The adapter's probes list the members. Unless one within the last second has excluded exactly one other voter, each request has a write that never executes, so etcd sends it through the log.
Such requests were stale in 0 of 30 runs. Both series used etcd's own API, not Jubilee. A shrink from three members to one, and an election, within that second would go unnoticed.

**Cost.** One more request per probe. With two members, or while probes are slow, each read costs a log sync.

**Tests.** `TestReadsUseTheLogUnlessAProbeExcludesTwoVoters` and `TestHasOneOtherVoter`.
