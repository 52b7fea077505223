# A rotation of the session token key did not free refused sessions

State: fixed.

Found by a model testing [positions in session tokens](bug-cluster-copy-accepted.md). After a return to old disks, every session that made a call between `switch` and `finish` still failed after `finish`.

The failed call's token repeated the refused position under the new key. Refused evidence now keeps the key that signed it, and the manual says to run `finish` at once in this case.

Test: `TestRunningClientRefusesOldCopiesOfAllDisks` in `internal/cluster/placement/placementtest`.
