# The initial nodes bootstrapped again beside an added node

State: fixed.

- **Found** by a model testing recovery. The initial nodes lost their data and markers while a fourth node ran, and 16 of 60 keys read as absent.
- **Cause.** Their only other evidence was their table version, and [a connecting node did not state its own](bug-bootstrap-ignores-added-nodes.md).
- **Fix.** Counting a later version in a handshake as a record left a race with that connection. Now [a bootstrap needs a single-use permit or a command](bug-second-bootstrap-without-records.md).
- **Test.** `TestErasedInitialNodesDoNotFormANewCluster`.
