# The cost of a takeover, and of background scans

## The problem

settledTs could advance only after the agent had scanned every data record in its epoch, at 25,000 per second. A shard of 17 million keys takes 11 minutes, and each
change of leader started the scan again. Until it ended, no status record of a transaction that wrote to the shard could be deleted, on any shard.

## Options

| Option | Cost per commit | Why not |
|---|---|---|
| A marker record per version | Two more CASes per key, and a deletion for the engine to compact | It doubles the writes. |
| A new log record per batch | A creation and a deletion per batch | With 2,000 shards most batches have one key, so that is the same. |
| The written keys in the status record, resolved by the collector | Only bytes | The collector would read cold keys on other shards ten minutes later, for every commit near a takeover. |
| A list that the old leader stores when it hands over | None | A crash still needs the scan. |
| A resumable scan, with the seconds before each takeover excluded from settledTs until a whole pass has ended | None | With a takeover every 10 s, most status records would wait for that pass. |
| **A pool of records that batches overwrite** (G10) | One small CAS in a batch that is sent anyway; none for a key that is still listed | Chosen |

Only the last was built. The pool grows to the number of batches whose keys are not yet rewritten, which takes up to 0.5 s after their commit.

## Safety argument

The invariant: if a version was acknowledged and is not durably resolved, a stored intent record lists its key.

1. **It holds at the reply.** A batch is not atomic, so the Prepare waits for both CASes, each followed by an ownership check. Both therefore precede the next takeover.
2. **A mismatch of an intent CAS means that a duplicate applied.** The key contains the epoch and a serial number that is not used again after a deletion. Only a later owner
   deletes a record that is in use, and then the check fails. The record's version is unknown afterwards, so it is never overwritten.
3. **An overwrite removes only idle keys,** whose last CAS has resolved every version. That is also true of a deposed agent: its successor's versions are in the successor's records.
4. **A deletion follows a load of every key, and a stored replacement for each that is not idle.** A load reflects the takeover, and so every acknowledged version. It is a CAS on the version
   that the scan saw. An agent that meets a record of a later epoch stops.
5. **The scan of a new owner misses nothing, although it is not a snapshot.** A predecessor's replacement passed an ownership check, so it existed before the takeover. It stays until its keys are resolved.

A stored version whose intent CAS never applied was never acknowledged, so its attempt cannot commit with it. G6 removes it when the key is next loaded, at the latest by the periodic scan.

A shard of an earlier release has no `has_intents` in its shard record. Its settledTs waits for one scan of the data records. That lists the keys of each page before the cursor
passes them, so the scan continues across takeovers.

The first mutations showed that random seeds rarely turn a missing record into a wrong result: two survived 3,000 seeds. The simulator now checks the invariant after every CAS, and finds
them at seeds 55 and 411.

## Background work

| Work | Before | Now |
|---|---|---|
| Status deletions | All that expired in 2 s, without a pause, on all shards of a node at the same instant | Pages of 64, paced by the times in their IDs; each shard has its own phase |
| Status scan from the oldest ID, across every deletion that the engine has not compacted | Every 32 s, and at each takeover | Every 5 to 10 minutes with the default retention |
| Records kept for a cut-off shard | Visited every 2 s | After an eighth of the time for which the oldest has been kept, up to 32 s |
| Scan of the data records | 25,000 records/s, then a pause of 1 ms per record; restarted by a takeover | At most 1,000 records/s and 2 MB/s throughout; continued after a takeover |
| Scan of the chunks | After that scan | By itself, at the same pace. It also rewrites logs that hold deleted fields. |

A shard whose last status scan found nothing keeps the common phase, so that an idle node does not wake once per shard.

## Measurements

**Leader changes.** `jubilee up --shards 3 --id-retention 10s` had three nodes and 800,000 keys per shard, under
`jubilee bench --workload boards --keys 2400000 --value-bytes 8 --rate 600 --duration 200s`. Every 10 s the next node got SIGTERM, and was restarted 3 s later.
Neither run had a failure or a violation. Shards of 17 million keys were not run.

| Status records after | 0 s | 40 s | 80 s | 120 s | 160 s |
|---|---|---|---|---|---|
| Before | 3,879 | 11,543 | 23,477 | 35,514 | 47,318 |
| After | 4,506 | 4,477 | 4,222 | 4,337 | 4,356 |

**Cost.** These are three runs each of `jubilee bench --workload boards`, on a 32-core AMD EPYC. The builds differ in G10 and the pacing.

| Arguments | Machine | CPU per transaction before, µs | After | Commit p50 before, ms | After |
|---|---|---|---|---|---|
| `--keys 300000 --rate 30000 --duration 12s --warmup 3s` | Idle; builds alternate | 490, 412, 408 | 424, 407, 406 | 20.0, 16.4, 16.3 | 16.8, 16.4, 16.3 |
| The same with `--warmup 9s --id-retention 5s`, so that status records are deleted | The same | 468, 398, 400 | 435, 412, 396 | 18.8, 16.0, 16.0 | 16.9, 16.3, 15.9 |
| `--storage-nodes 3 --keys 100000 --rate 2000 --duration 15s --warmup 2s`, with small batches | Busy; builds side by side | 1,717, 1,396, 1,670 | 1,744, 1,431, 1,673 | 15.1, 19.6, 14.0 | 15.6, 19.4, 14.1 |

Intent records cost 0.2% to 2.5% with small batches, and nothing measurable with large ones. I expected the pacing to lower the latency in the second row, but deletions that hit the
cache do not show with or without it. The rise of 45% in the median, which a 15-minute run had shown when collection began, was not measured again. The rescans across uncompacted deletions are my guess at its cause.
[Later runs](background-latency.md) showed no such rise.

Another model reviewed G10 and found no counterexample.
