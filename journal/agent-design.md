# The shard agent: state runs ahead of the store

## Problem

The protocol was designed with an executable model in which each request is a coroutine and each key's next record is
computed from the stored one at the moment of its CAS. Production needs the same rules with no goroutine per request, a
key that takes thousands of writes a second, and code that a simulator can drive.

## Options

| Option | Assessment |
|---|---|
| A goroutine per request, with a mutex per key | Closest to the model. Not deterministic, so the simulator could not run it. Not built. |
| Callbacks chained per step | Every wait needs its own cancellation path for timeouts, reloads and retractions. Not built. |
| **Tasks with an idempotent `advance`** | A request keeps a phase and re-examines the state whenever it is woken. Spurious wake-ups are harmless, so wait lists need no removal. Chosen. |

## Departures from the model, and why each is safe

These were derived by reasoning before the simulator existed; `bugs-protocol.md` lists what it then found.

1. **Outcomes are folded in memory at once.** A CAS stores whatever the key's state is when it starts. The model
   recomputes the record from the stored one for each CAS and each read, which is linear in the unfolded versions. Folding
   early only applies facts. The cost is that a mismatch discards the key and restarts its requests; a mismatch needs a
   second owner or a duplicated CAS, so it is rare.
2. **A version that was never stored is dropped when its attempt commits.** Found on paper while writing 1: a deposed
   agent could fold a version that it had only queued, and send it in a CAS that expects an absent key. If that CAS
   landed after the key had been deleted and collected, it would resurrect committed data with no version left to
   reveal it. A creating CAS now carries only unresolved versions, which G6 can recognize.
3. **A repeated Prepare always writes.** The model acknowledges an existing version without a CAS, and then needs two
   settledTs values (stored for dropping, proposed for replacing). With the write, every acknowledgment fences earlier
   owners, so one test at load time against the proposed value is enough, and the ownership check rides in that batch.
4. **A CAS that timed out is resent unchanged.** Success or mismatch both end its life, so no re-read is needed first.
5. **Commit timestamps are unique.** The model orders ties by ID and uses commitTs as an item's version. A commit's reply
   returns that version, so with ties `versionEquals` could pass after another write with the same timestamp. The low 13
   bits now hold the status shard, and commitTs stays below the ceiling. That limits a cluster to 8,192 shards and about
   66 years. It also means that C2 needs no query for a status key on the same shard.
6. **A field read checks existence against all versions.** The model's overlap rule lets a read of field `a` ignore an
   acknowledged write of field `b`. Our replies include `exists`, which that write changes if the item was absent.
7. **Relaxed Gets.** An agent's cache is already an old linearizable read, validated by the next CAS or ownership check.
   A local read that reflects the agent's own completed operations is no weaker, and saves a quorum round on each cold key.
8. **The first Begin does not read.** It guesses that the record is absent; the CAS validates the guess.

## What was left as it is

A read of named fields reports the version of a state in which those fields have the returned values. It can trail a
concurrent write to another field. Making it exact would need a status query for every undecided version on the key, and
would block every member of a hot list on one unreachable status shard.

A takeover starts its clock at the old ceiling, up to 1 s ahead, and does not wait that out. Waiting would add up to 1 s to
every planned handover. The jump costs one retry to the conditional commits in flight, and one ceiling CAS per shard.
