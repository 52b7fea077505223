# A read of an index whose new items are edited does not end

State: open.

Found by a model testing the transaction protocol under a recorded load. Each of 1,000 commits per second added an item to an index, and three more edited that item. 7 of 21 reads of the latest 5,000 names with `ReferencedKeyPrefix` timed out after 10 s, with "no result from shard 0".
The others took up to 288 rounds. With the edits on unreferenced keys, 322 reads took at most 4. At 200 items per second and 5 ms from the nodes, pages of 50 took a median of 105 rounds.

**Suspected cause.** A synchronized round fixes the snapshot only for the keys that the read already has. New references are fetched at the present (`writer/read.go`). An edit then raises the snapshot, at which the index has further new keys.

No fix has been tried yet. Idea: after a few rounds that added keys, synchronize all shards as V3 does, and fetch the new keys at that snapshot.

**Test.** `TestReproduction/history/referenced-read-never-ends` is expected to fail.
The figures above are of 0.5.0. The script showed the fault on 0.5.1 too.
