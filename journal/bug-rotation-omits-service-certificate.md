# A rotation of the certificates locks a service out

State: open.

Found by a model testing upgrades and the operator's tools. The files of a service credential were moved to its host, and it had no connection during the rotation. All three steps exited with 0, and the service could no longer connect, in 4 of 4 runs. With copied files it could.
Only `credential revoke`, `credential add` and a new token repair that.

**Suspected cause.** `reissueCertificates` takes the storage nodes from the placement table, but the services only from the directory (`credentials/rotate.go`).

No fix has been tried yet. Idea: issue a certificate for each credential of the table.

**Test.** `TestReproduction/upgrades/rotation-omits-service-certificate` is expected to fail.
The figures above are of 0.5.0. The script showed the fault on 0.5.1 too.
