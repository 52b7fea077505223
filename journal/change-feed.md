# Change feed

## Problem

A search index could not follow the data. An outbox with a cursor silently skipped 103 of 9,770 events, because a transaction with an earlier key can commit later.
No history survives in the store: folding discards operations, G9 drops undecided versions that may have committed, and G4 merges committed ones.

The targets: no cost without a feed; at most 15% of `boards` throughput with one; lag p99 at most 3 s; consumers keep up with the peak of `commits`; 2,000 shards.
Continuous backup and per-prefix permissions are to build on it.

## Options

Only the last was built. The others were rejected by argument.

| Option | Assessment |
|---|---|
| Begin carries the whole transaction, and its status shard logs it | The simplest reader. But clients of 0.4.0 remain after the finalization, and their Begin has no writes. |
| Log a version when its outcome is known, and fold it afterwards | It needs changes to G4, G9 and the reload of a key, and a hot key would carry more versions. |
| Append-only Prepares and outcomes, joined by the consumer | Values are written only once more. But each batch leaves a record to delete, aborted values stay for the whole retention, and a cursor needs a position per shard. After an outage of a status shard, the consumer must buffer everything up to the late outcome. |
| Segments that cover consecutive intervals | While a status shard is cut off, every other shard must keep its later commits in memory. |
| **Reusable prepare records, and segments that may overlap** | Values are written twice more, but a batch gains only one CAS, of a record that the store has in memory. A late outcome is just another segment. A cursor is one timestamp for any number of shards. |

The rules are [F1 to F10](../docs/internals/protocol/feeds.md).

**One log per feed.** With a shared log, a narrow feed with a long retention would keep the values of a wide one, and lose its own to the wide one's size. Only the prepare records are shared.

**Division by key.** A partition is a set of shards. Dividing by transaction ID would keep transactions whole, but two consumers could then apply the writes of one key in the wrong order, and each would poll every shard.

**Polling.** A page needs an ownership check and a ceiling, so an idle shard cannot usefully push. A consumer polls each shard every 0.1 s, or less often to stay below 4,000 requests/s.

**No real-time order.** Let A be acknowledged before B is submitted, with a higher commitTs, as P7 permits. A concurrent C can write a key of each, with a commitTs in between.
The keys require B, C, A, so no order of the three respects real time. Release 0.5.0 therefore promised only P3 and P6.
[Atomic units](bug-feed-card-precedes-removal.md) have since added P7.

## Safety argument

Let attempt X commit at c, above the feed's start, and write a key of the feed on shard H.

1. **X has an entry on H.** Take the Prepare reply of H that the commit used. Suppose that it was executed without the feed in the stored catalog. Its version was then stored and listed in an intent record,
   so the agent of H that confirmed the creation waited until X was decided (F2), or until G9 had dropped the version, whose maxCommitTs is below an issued commitTs.
   The later probe read the clock of X's status shard, so c is at most the start, a contradiction. So the entry was stored before the reply (F3), with a timestamp below minCommitTs.
2. **The entry stays until a segment has it.** An agent learns of a write only through an ownership check after it. So a record that an agent overwrites or deletes has only entries that are aborted,
   or were in a segment before the next takeover, or were reported as expired. A successor loads every other entry, since it is above each stored loggedTs.
3. **"Expired" is harmless.** G7 deletes X's status record only after a resolved state of H that covers c and does not list X. An agent proposes that only after its recovery, when the entry is finished.
   An entry that a later owner adds is above the ceiling, and so above c. Therefore X is in a segment before anyone hears "expired".
4. **loggedTs is right.** While the entry is unfinished, the loggedTs of the current owner is below it, and so below c. A Prepare that executes later has an entry above the clock, or, at a later owner, above the ceiling.
   A deposed agent may finish the entry without a segment, but it can neither store the shard record nor pass the check of a reply.
5. **A page finds the segment.** It was stored before the takeover or by this agent, so a relaxed scan returns it. It begins at most one span below c. An agent's own later segments begin above its loggedTs,
   so its hint skips none. Those of a successor can begin lower, which is why a hint applies to one agent only. If the segment was deleted, a stored trimmedTs is at least c, and the reply fails.
6. **Nothing else is delivered.** Segments have only writes with an outcome "committed". Every copy of a Prepare has the same writes, and commitTs is unique, so the consumer removes duplicates by commitTs and key.

By P3 and P6, the order of commitTs is causal and serial.

An accepted loss can leave the last transactions partial, in the feed as in the data. It changes a history ID, so each earlier cursor expires, and the feed continues for new consumers.
A restore creates a cluster without feeds, and a new feed has a new random ID.

## Wrong guesses

- The first design let each shard report its own start. A version that an earlier owner has resolved can have a commitTs above the successor's clock, so the start needs a second round, after all confirmations.
- The simulation found a page that never completed (3 of 3,000 seeds): its scans exceeded the request timeout, and each retransmission started again. A page now ends early on a slow store.
- It also found a deposed agent that told a consumer "feed not found" for a snapshot (2 of 12,000 seeds). That refusal now follows an ownership check.

## Measurements

`boards` on 6 storage nodes with 30 shards and 100,000 keys, on an otherwise idle 32-core AMD EPYC VM, at commit b3153d03. The feed has all keys. Each variant ran three times, alternately:
6 s at 20,000 transactions/s, and then 6 s with 1,500 transactions in progress. The consumer shares the machine.

| Variant | Peak, transactions/s | Median against no feed | Storage CPU per transaction at 20,000/s | Disk writes per commit | Lag p99 |
|---|---|---|---|---|---|
| No feed | 55,500; 59,100; 59,600 | | 275; 388; 404 µs | 30 KB | |
| A feed | 39,000; 51,000; 51,800 | −13.7% | 442; 458; 466 µs | 61 KB | |
| A feed and one consumer | 48,200; 49,600; 51,400 | −16.1% | 436; 438; 447 µs | 59 KB | 1.37 to 1.38 s |

A second series at commit d87eca96, with 4 s at 10,000 transactions/s and 4 s at the peak, had only the variants without a feed and with a consumer:

| Workload | No feed | A feed and one consumer | Median | Lag p99 |
|---|---|---|---|---|
| `boards` | 59,600; 60,200; 61,000 | 47,000; 48,200; 51,300 | −20.0% | 1.37 s |
| `commits` | 27,800; 37,800; 39,700 | 20,100; 27,700; 30,000 | −26.6% | 1.36 to 1.40 s |

So the target of 15% is missed with a consumer. Without one it is met by less than the spread of the runs. Disk writes double.

| Other target | Result |
|---|---|
| No cost without a feed | 600 seeds of the simulation had the same 2,994,808 events and path counts before and after the agent's hooks. |
| Lag p99 at most 3 s | See above. Most of it is the orphan timeout: the benchmark abandons one commit in 1,000, and each holds the feed back for 1 s. |
| Consumers keep up with the peak of `commits` | One consumer did, up to 30,000 commits/s: its largest lag was 1.44 s. |
| 2,000 shards | On three nodes that shared four busy cores, lag p99 was 1.7 s. That cluster was saturated without a feed too: it served 460 of 500 transactions/s, and 222 with a feed, its consumer and 100 probes/s. A consumer makes each idle shard store its ceiling once per second. |

### Where the cost is

The first version cost 18% of the peak (38,100 against 31,200 transactions/s, on the VM with the busy host). The feed's own code was about 3% of a node's CPU time. The rest followed the bytes.

| Change | Effect |
|---|---|
| Prepare records are not sent as a delta against their previous value | That delta saved a few bytes of key names, and made each replica copy and rebuild the old value. Those functions were about a fifth of the feed's cost in a profile. Not measured alone. |
| They are sent as a delta against their own Raft entry, which has the same values in its data records | At 6,000 transactions/s, a node's Raft log grew by 24 MB/s instead of 40. Without a feed it grew by 13. |
| A segment's key has its last commitTs and its offset | Trimming, and the first span of a scan, decode nothing. Not measured. |

These changes reduce bytes and CPU time, but the peaks do not show a gain beyond their spread. The remaining copy is the segment, which is logged once and flushed once. Agents also decode each segment for a consumer, about 1% of their time, which passing it through would save.

## Verification

- The profile `feeds` compares each batch with the commits between its cursors, also after all later commits. 40,000 seeds passed at commit 3a96e016. Each of the rules' mutations is detected.
- `audit --feed` passed 60 s of single faults, including an accepted loss, and 150 s of overlapping faults with relays, membership changes, backups and rotations: 42,947 transactions in all.
- A consumer followed PostgreSQL and etcd while agents and a server were killed. That test checks order and its probes, not every transaction.

## For later features

- **Continuous backup** ([as built](continuous-backup.md)). A base is a pinned snapshot S, with a cursor from before it whose timestamp is then set to S. A restore point is a barrier (V6), to which `Request.EndTs` reads.
  Partitions divide the work. Transactions have their IDs but no request digests, so a restore must expire the IDs (S7), or take the future ones from the barrier's pin (S9).
- **Permissions by prefix.** Every request names a feed, whose prefix its agent has, and returns no key outside it. Only the catalog is visible to every client.
