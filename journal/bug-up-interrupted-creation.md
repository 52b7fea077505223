# `up` never started after a kill during its first milliseconds

State: fixed.

- **Found by** a model testing the operator's tools.
- **Symptom.** Every later `up` failed with "mkdir credentials: file exists".
- **Cause.** The kill left `credentials/` without `cluster.yaml`, and creation never overwrites credentials.
- **Fix.** A marker file exists from before the credentials until before the first node starts. Only with it does `up` replace them.
- **Tests.** `TestOnlyAnInterruptedCreationIsReplaced`.
