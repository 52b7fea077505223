# After a reboot with slow clocks, agents forget the time of the lost commits

State: fixed.

Release 0.5.0 expires no ID after a loss.

This is the run in which a model found [the majority of slow clocks](bug-slow-majority-misses-lost-ids.md). That entry called it impossible, and [its reviewer](review-of-clock-and-token-fixes.md) noted that the hosts had run during the lost commits.

**Cause.** The saved extrapolated time is an offset from the host's uptime, so a node ignored it after a reboot.

**Fix.** Every 10 s, also without a cluster time, a node saves its extrapolated time plus 15 s. After a reboot, its first extrapolated time is at least that bound plus the age of the process.
If the cluster time is earlier, that is [a step back](bug-cluster-time-step-misses-lost-ids.md). No release has the file, so no released format changes.

**Safety.** If each save takes less than about 4 s, the bound is above every extrapolated time of the earlier boot, and so above the IDs that were not ahead of it. The fix only raises a time that the node would have had anyway.
The bound is no extrapolated time by itself, since the host may have been down during the lost commits. So the command still needs a cluster time or `--trust-local-clock`.

**Limits.** Those of a step back. The built-in store keeps the file in its runtime directory, which a reboot empties.

**Cost.** One small synced write per node every 10 s. `accept-loss` waits up to 15 s longer if an agent has returned from a reboot within that time. With clocks that were 1 minute behind, it waited for 71 s.
A reboot no longer ends the delay after clocks that were ahead: for 10 minutes, the command can wait for the limit for future IDs.

**Tests.** `TestReproduction/upgrades/slow-majority-after-reboot` failed before the fix, and passes. It simulates the reboot by another boot ID in the file.
`TestFirstExtrapolatedTimeAfterARebootCoversTheEarlierBoot` detects `S14.savedTime`, and fails without the regular save.
