# `up` panicked on a configuration with only seeds

State: fixed.

- **Found by** a model testing the operator's tools.
- **Symptom.** With no coordinator and the output of `node print-config` as `cluster.yaml`, `up` died with an index out of range.
- **Cause.** The check of `--base-port` took the first of no addresses.
- **Fix.** It is skipped then, and `up` starts the nodes that have data directories. Without any, it refuses the directory.
- **Tests.** `TestUpReopensConfigurationWithOnlySeeds`.
