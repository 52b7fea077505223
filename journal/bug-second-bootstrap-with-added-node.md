# The initial nodes bootstrapped again beside an added node

State: fixed.

- **Found** by a model testing recovery. The initial nodes lost their data and markers while a fourth node ran, and 16 of 60 keys read as absent.
- **Cause.** Their only other evidence was their table version, and [a connecting node did not state its own](bug-bootstrap-ignores-added-nodes.md).
- **Fix.** A later version in any handshake counts as a record of a bootstrap, and the arbiter checks that again when it decides. It costs nothing.
- **Test.** `TestPeerWithAnOlderTableDoesNotRefuseAMovedNode` checks the announcement.
