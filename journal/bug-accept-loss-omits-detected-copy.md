# `status` omitted a detected copy, so `accept-loss` for one node lost writes

State: fixed.

Found by a model testing recovery. Node 1 lags, node 2 reboots on an old `cp -a` copy, and node 3's disk is lost. `status` advised `accept-loss 3`, which loses no write according to the runbook.
It lost 5 of 5, although node 2's original directory still existed.

**Cause.** The mark of a copy blocked the shard, but was not in a replica's status. Likewise, `status` named a single lost node although all running voters lacked a known commit, which a majority had held.

**Fix.** The status has `is_unconfirmed_copy`. An outage names such voters, asks for their original data, and does not count them as complete when it selects the survivors.
If all running voters lack a known commit and only a minority is named, it names all voters. `accept-loss` refuses a command that omits one.

**Test.** `TestOutageNamesAnUnconfirmedCopy` and `TestOutageNamesAMajorityIfAKnownCommitIsLost`. `TestOutageRequiresThatAllVotersLackAKnownCommit` had expected the single node, and now expects all three.
With three processes, `status` omitted the copy in 1 of 1 runs before the fix, and in 0 of 3 after it. The case of the known commit has only the unit tests.

**Cost.** A current copy is named too, because no node can tell it from an old one.
