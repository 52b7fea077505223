# An assumed commit was exported in the wrong order

State: fixed.

A model found it by reading this journal. On nine processes of 0.5.0, one commit prepared a key and waited for a paused shard, while another overwrote that key. The key's shard was killed, and the first commit then succeeded.
`export --assume-committed` exited with 0, and had the earlier value.

**Cause.** The write was ordered by its prepareTs. The directories do not have its commitTs.

**Fix.** `jubilee settle --json` prints that timestamp as the version, and `--assume-committed ID/NONCE@VERSION` uses it. Without a version, the commit lies between the prepareTs and the maxCommitTs of its version.
If another write of the key can lie in that range too, and the two do not commute, the export names the key as `unordered`, and exits with 3. Always requiring a version was rejected, since an expired ID has none.

**Cost.** None for a cluster.

**Tests.** `TestAssumedAttemptIsOrderedByItsVersionOrReported`, and the mutation `offline.assumedOrder`.
