# A moved directory remained a copy

State: fixed.

Found by a model testing the detection of copied directories on real processes.
A moved node deleted its replicas and got new ones. After its next reboot, one empty disk on another node kept shards down.

**Cause.** Only the catch-up of the last copied replica renewed `birth-time`. Its deletion did not.

**Fix.** Each start stores the marks in the replicas' metadata, and then renews `birth-time`. A mark is deleted with its replica.

**Cost.** One log write at the start of a copy.

**Test.** `TestBirthTimeIsRenewedBeforeAnyCatchUp`.
