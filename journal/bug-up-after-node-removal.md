# `up` started removed nodes

State: fixed.

- **Found by** a model testing the operator's tools.
- **Symptom.** After `node replace 1` and the deletion of that node's key, every `up` failed.
- **Cause.** It started every node of `cluster.yaml`.
- **Fix.** It omits those that the newest placement table in its data directories lacks.
- **Tests.** `TestRemovedNodeIsNotListed`.
