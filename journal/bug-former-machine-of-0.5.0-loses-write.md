# A replaced machine that still had 0.5.0 counted as intact, and lost a write

State: fixed. It was a regression of the disk IDs, and in no release.

Found by a model testing the fixes of the bundled store, on real processes with `--assume-no-disk-rollback`.

**Effect.** Node 2 is upgraded by a new machine with an empty disk. Node 3 misses a removal. After a power loss, node 3 and the former machine of node 2, still with 0.5.0, served the removed member.

**Cause.** The leader skipped the revocation if the *new* disk had [claimed an ID](bug-unmounted-volume-loses-write.md). But the *former* disk's process must check that ID, and 0.5.0 does not.

## Options

These were compared by reading; only the last was built.

| Option | Verdict |
|---|---|
| Voters that know an ID send no report to a node of 0.5.0 | Rejected. A node that reverts on its current disk would never join, and a voter of 0.5.0 knows no ID. |
| Always revoke, as 0.5.0 does | Safe, but [a voter that misses the new position](bug-absent-voter-misses-trusted-position.md) would wait again. |
| Always revoke, and keep the earlier position for replicas that check IDs | Chosen. |

## Fix

| Clause | Mutation |
|---|---|
| A leader advances `trusted_position` for every empty voter. | `claim.revocation` |
| If that voter has claimed an ID, `claim_trusted_position` keeps the earlier position, and replicas of 0.5.1 use that. | `claim.earlierPosition` |
| A voter without a claim clears it. | `intact.revocation` |
| A report of 0.5.0 must reach `trusted_position`. | `claim.earlierRelease` |

**Safety.** A process of 0.5.0 sees the trusted positions that a cluster of 0.5.0 would have. A process of 0.5.1 ignores only revocations whose configuration has the new disk's ID, which it checks.
A leader of 0.5.0 omits the new field from its configurations, which only adds waiting.

**Limit.** For a former machine of 0.5.0, the revocation is best effort, as in that release: the third voter must have learned it.

**Cost.** One additive field, and with the setting up to one more configuration entry per rebuild.

**Tests.** `TestClaimAlsoRevokesAFormerMachineThatIgnoresClaims` and `TestOnlyAPeerThatChecksItsDiskIDMayMissARevocation`.
