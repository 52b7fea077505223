# An export omitted the keys of a shard that vanished briefly

State: fixed.

Found by a model testing the connectors to outside stores. With the table empty for 50 ms, `export` exited with 0 and had 170 of 1,500 keys.

An empty page meant the end of the shard, and nothing verified a scan. Now an empty page is read again with no upper bound. A shard that
is there returns its next key, at the latest the shard record, so one reply shows both that the range is empty and that the shard exists.
Otherwise [the agents stop](bug-vanished-shard-cached-as-absent.md). No key follows the status records, so that range is scanned again after
an ownership check; only two separate absences could deceive that.

**Cost:** up to three more requests for each empty page.

Test: `TestVanishedShardIsNeitherLoadedNorScannedAsEmpty` in `internal/cluster/lease`.
