# Concurrent commands issue unusable certificates

State: open.

Found by a model testing upgrades and the operator's tools. With three `node add` commands at once, one exited with 0 and left a key that does not match its certificate, in 5 of 5 runs. Repeating it is refused.
With four `credential add` commands at once, 4 of 40, 9 of 32 and 5 of 40 certificates were unusable after exit code 0. Sequential commands have neither fault.

**Suspected cause.** Each `node add` picks the same next ID, and writes the certificate and the key by two renames before the controller has assigned it (`admin/membership.go`). Each `credential add` deletes and reuses one staging directory (`credentials/replace.go`).

No fix has been tried yet. Idea: lock the credentials directory, and pick the ID again after a conflict.

**Tests.** `TestReproduction/upgrades/concurrent-add-breaks-certificate` and `TestReproduction/upgrades/concurrent-credential-add-loses-files` are expected to fail.
The figures above are of 0.5.0. Each script showed the fault on 0.5.1 too.
