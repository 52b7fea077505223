# A rolling restart during an outage of the store accepted a loss

State: fixed.

- **Found** by a model testing outside stores. All agents had reported a restored PostgreSQL. They were restarted one at a time while it was down, and then served old values.
  One restart sufficed if the other two agents had lost the store.
- **Cause.** Only renewed marks in the store carried a halt. An agent that halted at its first read reported no position either.
- **Fix.** Reports have a flag for the halt. A process that receives it halts too, and so passes it on. The exception is a process that had observed a lease while the sender
  was not halted: it has its own evidence, and the sender may be alone on another copy. A marked lease is acquired only after each peer has reported or been silent for 3 s.
- **Safety.** Only a running process that knows of a divergence sets the flag, and no file has it. So a healthy cluster never sees it, and it ends when all agents have stopped.
- **Result.** On real processes, each of the two cases served the old value in its one run before, and in none of two after. 40 random faults, with one accepted loss between them, caused no false halt.
- **Cost.** If some agents stay down after a loss, the others resume up to 2 s later. While one agent is halted on another copy, the restart of another agent halts the cluster.
- **Tests.** `halt_test.go` in `internal/cluster/lease`, and the mutations `lease.reportHalt`, `lease.ignoreHalt` and `lease.awaitFirstReport`.

Since 0.5.0, [an explicit command](bug-restart-accepts-loss.md) replaces the acceptance by a restart. That entry lists the rules, tests and mutations that changed.
