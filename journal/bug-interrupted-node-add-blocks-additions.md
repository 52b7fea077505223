# An interrupted `node add` made every later addition fail

State: fixed.

- **Found by** a model testing the operator's tools.
- **Symptom.** After a kill between the new node's certificate and its key, every `node add` and `node replace` exited with 2.
- **Cause.** Both files were created in place, in any order, and neither could be overwritten.
- **Fix.** Each file is renamed into place, the key last. A certificate without a key is issued again.
- **Test.** `TestInterruptedIssueOfAStorageCertificateCanBeRepeated`.
