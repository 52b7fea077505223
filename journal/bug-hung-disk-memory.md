# A node with a hung disk grew without bound

State: fixed.

Found by a model following the manual as a user. Under light load and a budget of 384 MiB, the node reached 925 MiB after 270 s.

**Cause.** The leader repeats unacknowledged appends. Raft copies pointers from an append into its response, so each response that waited for the disk retained
a copy of the entries. Only new entries counted toward the limit.

**Fix.** A waiting response gets its own copies of those fields. The limit on unsynced entries is at most a twelfth of the memory budget, because the log writer copies them all into one frame.
After 10 s the node [drops all messages](bug-hung-disk-reported-ok.md).

**Cost.** Two small allocations per append response.

**Test.** `TestHeldResponseDoesNotRetainARepeatedAppend`.
