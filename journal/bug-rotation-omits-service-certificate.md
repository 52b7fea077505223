# A rotation of the certificates locks a service out

State: fixed.

Found by a model testing upgrades and the operator's tools. The files of a service credential were moved to its host, and it had no connection during the rotation. All three steps exited with 0, and the service could no longer connect, in 4 of 4 runs. With copied files it could.
Only `credential revoke`, `credential add` and a new token repair that.

**Cause.** `reissueCertificates` takes the storage nodes from the placement table, but the services only from the directory (`credentials/rotate.go`).

It also copied the ID from the file, which can be that of a revoked credential with the same name.

**Fix.** `switch` issues a certificate for each credential of the placement table, with the table's ID. Files of other names are issued again as before.
A rotation therefore also replaces lost service certificates.

**Cost.** The table does not record `--token-only`, so such a credential gets unused files beside `ca.key`.
A forced `switch` while no node runs has no table, and issues only the certificates that the directory has. The next rotation issues the others.

**Tests.** `TestSwitchIssuesTheCertificateOfEachCredential`, which failed before the fix, and `TestReproduction/upgrades/rotation-omits-service-certificate`.
