# A node that resumed from a snapshot of its memory could lose writes

State: impossible.

Only the case at the end remains. It needs a restore within 0.5 s of the snapshot, or within 6.5 s if the hypervisor advances the guest's monotonic clock.
The shard then [stops if another node has heard of a lost commit](bug-old-disk-and-second-loss.md#second-attempt-gossip-the-commits): `TestKnownCommitExposesAMemorySnapshot` and `TestKnownCommitWithOtherDataStopsItsOwnLeader`. That was not run on a virtual machine.

A model found it among the manual's limits. Recovery runs when a process opens its disk, which a resumed snapshot does not do. It then formed a quorum with a lagging replica.

**Fix.** [recovery.md](../docs/internals/rollback-detection.md#snapshots-of-memory) has the argument.

- Frames are numbered, so a peer that has had later ones exposes the process. A count of sent frames alone would not do, since the resumed process can send more than its original had.
- Frames state their sender's monotonic clock, so a peer that has been cut off since the snapshot exposes it too. With a QEMU guest, 50b60f0 then served the old value, and the node with the new one quarantined its state when it returned.
  Now the shard waits for that node, and serves the new value (one run each).
- A restore that advances the clock looks like a pause, so a process recovers after one of 6.5 s. With `SIGSTOP` for 8 s on one, two and three of three processes, a write succeeded 0.3 to 1.3 s after `SIGCONT`.
  With the third node down and demoted, that took 1.0 s for one paused voter, and 2.7 s for both. Such a restore was tested only in the simulation.
- [Logs match by checksums](bug-resumed-leader-forks-log.md), which finds the entries that the process has appended meanwhile.

| Signal of a resume | Result |
|---|---|
| VM generation ID | Not built. The driver's source offers no file, and other projects report that its uevent was reverted after Linux 6.8. That leaves a line in the kernel log. Debian's 6.1 cloud kernel lacks the driver. The service cannot read that log: its unit sets `ProtectKernelLogs` and has no capability, and `kernel.dmesg_restrict=1` requires `CAP_SYSLOG`. |
| Generation counter in `/dev/vmclock0` | Not built. Firecracker [advances it before the guest resumes](https://github.com/firecracker-microvm/firecracker/pull/5564), so it could end the case there. But the unit's `PrivateDevices` hides it, and the test host has no such device. |
| Reseed of the kernel's random generator, which a new VM generation forces | Measured, and not built. It needs no privilege: the vDSO's `getrandom` then makes a system call. But on Linux 7.3, an ordinary run saw 7 reseeds in 7 minutes, 61.4 s apart. So execution 1 below has one too whenever its pause spans that instant. |
| Wall clock against monotonic clock | Neither advanced across QEMU's `-loadvm`. A time service would step the wall clock only later, and also does so without a resume. |
| Hardware clock | `/sys/class/rtc/rtc0/since_epoch` did jump in QEMU. But it counts whole seconds, and a poll can come after the first frame. |
| Disk against memory | Not built: the snapshot restores both. |
| A peer's monotonic clock | Chosen. It needs no privilege, and arrives in the very frame that would form the quorum. |

**Cost.** Six integers per frame, and one frame per 0.9 s between followers. An append that a later frame overtakes is dropped, and sent again.
With 30% of the messages reordered by a fault hook, three nodes on a busy host committed 31 to 63% less, in six pairs of runs. No call failed.

A machine that is suspended for over 0.5 s with its clock stopped looks resumed, and recovers as after a restart. After three QEMU pauses of 2 s, the cluster was healthy within 0.6 to 1.0 s.
If another replica is lost within 6 s of the start of such a pause, the shard can now [wait for it](bug-two-intact-replicas-wait.md). A longer pause already had that effect, through the demotion.
A process that is paused for over 6 s now also waits for a replica that was lost before either could be demoted.

**What no node can detect.**

1. C is cut off. B's process is paused for less than 6 s, A fails, and B continues and reaches C. One replica is lost, so B and C must serve.
2. B's machine is copied at the instant of that pause, and continues. A and B acknowledge a write, and A fails. B returns to the copy, with its clocks advanced, and reaches C. They must not serve.

B and C have the same memory, disks, clocks and messages in both, unless the hypervisor announces the restore.

Privileges would not end the bug. Only the hypervisor can produce an announcement, and one without such a device restores a guest all the same: execution 2 then stands for root too.
Where there is one, the kernel's log line and the reseed follow an interrupt, which races with the resumed process's next frame. Only the counter in `/dev/vmclock0` precedes that frame.
It would be an option for hosts that have the device and grant access to it, and could not be tested here.

**Check of the argument.** A model that did not write it found that it holds. In execution 1 only A is lost, so B and C must serve. The pair covers a clock that advances.
For a stopped clock, execution 1 is instead a suspension of B's machine for under 0.5 s, which again has the same clocks and frames.

The limits of 0.5 s and 6.5 s are chosen, not derived. Lower ones would narrow the case, but a shorter pause followed by one failure would then stop the shard.
No limit ends it: a write takes less time than an ordinary scheduling delay, and followers exchange a frame only every 0.9 s, so C need not even be cut off.
To exclude it, every commit would have to wait for C, or B would have to wait for A. Either gives up service with one lost replica.

**Tests.** `TestNodeFromAnOldSnapshotWithAnAdvancedClockFormsNoQuorum`, `TestShardResumesAfterLongPauses`, `TestSimulationOfRollbacks`, `TestOnlyAClockThatHasLostTimeEndsTheIncarnation` and `TestLeaderFromAMemorySnapshotAppendsNothing`. `TestNodeFromAMemorySnapshotDoesNotLoseAWrite` is expected to fail.
