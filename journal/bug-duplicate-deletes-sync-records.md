# A refused duplicate deleted the sync records of its original

State: fixed.

- **Found** by a model testing recovery. After a second start of a node from a copied directory, two restarted voters waited for their demoted peer.
- **Cause.** Both processes use one file in the runtime directory. The duplicate found a foreign checksum, and deleted the file at its start.
- **Fix.** A node deletes a foreign file with its first log write, which precedes every acknowledgment. A refused duplicate never joins Raft. It costs nothing.
- **Rejected.** A file for each data path, or a lock, would keep the original's records valid after an accepted copy has acknowledged writes.
- **Test.** `TestRefusedDuplicateKeepsTheSyncRecordsOfItsOriginal`.
