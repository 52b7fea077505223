# A node that missed a new credential called it revoked

State: fixed.

0.5.0 has it too.

Found by a model reviewing [the fix for a cut-off zone](bug-cut-zone-refuses-service-token.md). One of three nodes lost all messages of the others during `credential add`, while its connections stayed open.
After the cut it led shards again, and 87 to 90 of 300 reads with the new token failed with `permission_denied`, in three runs. With a credential from before the cut, none did.

**Cause.** A table is announced once, and again on a new connection. A node that lost the announcement took its table for the latest until its next poll or the controller's probe.

**Fix.** An addition sets the table's `revocation_version`, as a removal does. The [frames of the store](bug-revoked-credential-serves-in-partition.md) then name it, so the node fetches the table before it serves a service. No read failed in three runs.

**Safety.** A revocation needs the frames to name at least its version, and the field only rises.

**Cost.** After an addition, as after a revocation, a node drops the requests of all services from the first such frame until it has the table. Nodes of 0.5.0 do not pass the version on.

**Tests.** `TestEachChangeOfTheCredentialsRaisesTheRevocationVersion` failed without the fix. On real processes: `TestReproduction/connectors/reconnected-node-denies-new-credential`.
