# An upgrade after a revert refused the sessions of the first upgrade

State: fixed.

Found by a model testing [positions in session tokens](bug-cluster-copy-accepted.md). After an upgrade from 1217076, the documented revert and a second upgrade, 11 of 12 cookies and the command line's session failed.

Those tokens describe commits that the revert has lost, so the refusal is right: the same disks result from an accident. The procedure lacked the rotation of the session token key
that every return to old disks needs. [It has that step now](../docs/upgrades.md#steps). A rotation after the second upgrade [works too](bug-rotation-keeps-refused-sessions.md).

Test of the rotation: `TestRunningClientRefusesOldCopiesOfAllDisks` in `internal/cluster/placement/placementtest`.
