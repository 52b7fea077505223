# An interrupted switch could not be repeated

State: fixed.

- **Found** by a model testing the operator's tools. After a kill between the renames of `admin.crt` and `admin.key`, every administrative command failed, including the repeated step.
- **Cause.** The repetition needs that pair for its check, and the staged files were in a directory with a random name that nothing read again.
- **Fix.** The staging directory gets a fixed name once it is complete, and a repeated step first moves its remaining files. It has no cost.
- **Tests.** `TestSwitchInterruptedBetweenCertificateAndKeyCanBeRepeated`.
