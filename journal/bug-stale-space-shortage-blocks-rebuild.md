# An old refusal for lack of space blocks a rebuild

State: not reached.

- **Found by** a model testing [the redirection of moves](bug-move-waits-for-full-target.md), which causes it.
- **Trigger.** A node refuses a shard for lack of space. The shard shrinks, and that node becomes its only target.
- **Symptom.** The shard has two replicas for up to an hour, or until that node restarts. Both of two runs were still waiting after 72 s.
- **Cause.** `chooseTarget` excludes the node, so no new snapshot corrects its report. It could be the last resort. The redirection stays, because a move to a full node waited without end.
- **Test.** `TestOnlyTargetGetsAnotherSnapshotAfterARefusal` is expected to fail.
