# After a restore of etcd, agents never left a dead member

State: fixed.

Found by a model trying faults that users of similar systems have reported. A restore restarts the Raft term. The adapter kept the
highest term that it had ever seen, so it ranked every healthy member like a dead one, and stayed with the first.

The term is now the highest of the members' latest probes.

Test: `TestDeadMemberIsLeftAfterTheTermHasRestarted` in `kv/etcd`.
