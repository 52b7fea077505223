# The undo of a bootstrap failed after one start on the original volumes

State: fixed.

- **Found** by a model testing recovery. After a mistaken bootstrap, the nodes start once on their original volumes. The documented undo then left every shard down.
- **Cause.** That start stores on each disk that it lacks the new history's writes, so emptying the runtime directories had no effect. The procedure lacked a step.
- **Fix.** The [procedure](../docs/recovery.md#disks-that-return) now ends with the `accept-loss` that `status` names. On three processes, that resumed with the original data.
  It [no longer empties the runtime directories](bug-undo-fails-beside-unaffected-nodes.md), so an earlier start makes no difference.
- **Rejected.** A node could forget the loss along with its runtime directory. A reboot looks the same, and would then lose writes silently.
- **Test.** The code is unchanged. `TestRollbackOfAllDisksIsReportedEvenAfterALaterReboot` has these steps.
