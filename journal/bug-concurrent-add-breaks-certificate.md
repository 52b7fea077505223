# Concurrent commands issue unusable certificates

State: fixed.

Found by a model testing upgrades and the operator's tools. With three `node add` commands at once, one exited with 0 and left a key that does not match its certificate, in 5 of 5 runs. Repeating it is refused.
With four `credential add` commands at once, 4 of 40, 9 of 32 and 5 of 40 certificates were unusable after exit code 0. Sequential commands have neither fault.

**Cause.** Each `node add` picks the same next ID, and writes the certificate and the key by two renames before the controller has assigned it (`admin/membership.go`). Each `credential add` deletes and reuses one staging directory (`credentials/replace.go`).

Three faults of the same kind were found with the fix. A certificate could be signed before `rotate certificates switch` and written after it.
An interrupted `credential add` left its staging directory, so every later one failed. Concurrent `init --store` commands took each other's pending ID for that of an interrupted one.

**Fix.** `node add`, `node replace`, `credential add` and `rotate` hold a lock of the credentials directory from before they read `ca.key` until their last write (`directorylock`).
`init --store` locks its output directory. Without `--store`, the creation of `credentials/` already admits one command. `replaceFiles` first completes an interrupted call.
`node add` chooses the next ID if a command with another directory has taken its own. It then leaves a valid, unused certificate of the other node beside `ca.key`.

**Rejected.** A staging directory per command does not order a command and a rotation. A lock file needs write permission, which `credential add --token-only` does not.

**Cost.** The commands run in turn, and each waits up to its `--timeout` for the lock. The lock excludes only commands of this release on the same host.

**Tests.** `TestConcurrentCommandsIssueUsableCertificates`, `TestConcurrentAddsFromSeparateDirectoriesAllSucceed` and `TestOneOfConcurrentCreationsSucceeds` failed before the fix.
Also `TestCertificateIsIssuedAfterAnInterruptedOne`, `TestReproduction/upgrades/concurrent-add-breaks-certificate` and `TestReproduction/upgrades/concurrent-credential-add-loses-files`.
