# A host that booted twice without its volume lost writes

State: fixed.

Found by a model testing the bundled store of 0.5.0, on three processes with `--assume-no-disk-rollback`.

**Effect.** Host 2 boots without its volume, and is rebuilt in the mount point. It returns to the volume, and later boots without it again, beside a lagging node. A read returned a removed member, and the shard then halted.

**Cause.** Only an *empty* log revoked the trust in a voter's former disk, so nothing revoked the directory in the mount point. The same model read that this revocation was only in the leader's memory, and that the third voter could miss it.
`TestFormerMachineIsNotIntactBesideAVoterThatMissedTheRebuild` confirms the latter.

## Fix

On one machine, the [durable record](bug-damaged-log-tail-loses-write.md) exposes every other directory. A machine that returns after its node has run on another one has a matching record, so its peers must know.

| Option | Verdict |
|---|---|
| Also advance the trusted position after a rollback | Rejected. The new disk acknowledges before the third voter knows the position, and [that voter then loses its own trust](bug-absent-voter-misses-trusted-position.md). |
| A flag that refuses an empty directory | Rejected. It is an option, and ends the automatic rebuild. |
| Each voter syncs the new disk's ID before its report counts | Chosen. The new disk needs those reports anyway. |

| Rule | Mutation |
|---|---|
| A replica that is not intact claims a new ID, and uses only reports that confirm it. | `claim.confirmation`, `claim.earlierReports` |
| A report confirms only a synced claim. | `claim.sync` |
| A replica is not intact if a voter expects another ID. | `claim.formerDisk` |
| It stores its ID once it has caught up. | `claim.stored` |
| A leader puts the IDs into each configuration, and proposes one for a new ID. | `claim.configuration`, `claim.publication` |
| A rebuilt voter takes the IDs of the peers that have caught up. | `claim.inheritance` |
| A claim ends two generations later. | `claim.expiry` |

**Safety.** A voter that is not intact sends no vote or acknowledgment before every possible leader has synced its claim. The former disk joins without all reports only beside a quorum, which has one of those voters or a later one.
A configuration that is proposed after the claim has its ID, or a later one, so later voters know it. Only the next configuration can have been proposed before. The former disk has another ID, and stores no new one before it has caught up.

**Limits.** A learner still joins with the reports of a quorum, so a silent leader can miss its claim. Its former machine must then also reach the trusted position, and return after the promotion.
Nodes of 0.5.0 ignore claims, so [the earlier revocation remains for them](bug-former-machine-of-0.5.0-loses-write.md). A node whose claim some voter has missed waits for all voters at its next restart.

**Cost.** Only with the setting: one sync on each peer and one more request before an empty or unverified replica joins, and one configuration entry, as before.

**Tests.** `TestEarlierDirectoryInTheMountPointIsNotIntact`, and those in `diskclaim_test.go`.
