# Documented limits that are no bugs

A model checked these sentences of the manual against the promises.

- **Concurrent large reads can take several GiB.** Deleted: loads of items [share a part of the memory budget](bug-wide-read-exceeds-memory-limit.md), and replies have a limit.
  Three real nodes got 24, then 96, concurrent reads of 60 values of 1 MiB, out of 240. With a budget of 384 MiB, the highest peak of resident memory went from 425 to 432 MiB.
  With 1,536 MiB it went from 640 to 1,182 MiB. All but 2 of those 240 reads were refused as overloaded. Release 1217076 also stayed at 417 MiB with the smaller budget.
- **Size limits include overhead.** The overhead bounds the memory of many empty elements. The table in `docs/api.md` now gives each term that the code counts.
- **An outside store is not verified by default.** TLS is promised only for Jubilee's own connections. The URLs mean what they mean to libpq and etcd, and the manual's
  own examples have no TLS, so another default would stop the clusters that follow them. Not run.
- **A backup pauses commits on healthy shards.** Without the barrier (V6), shard A could acknowledge a commit above the snapshot, and shard B then accept a later one below it.
  That backup would hold a new card with the old access list. A cannot tell a B that is down from one that still commits. The pause ends within 1 s, and then the snapshot is
  given up, not the commit. Not run.
- **HTTP/1.1 loses throughput under overload.** No promise covers that rate, and a refused call has no effect. It is a matter of speed, and was not measured again.
