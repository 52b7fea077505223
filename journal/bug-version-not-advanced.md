# A field write left the item's version unchanged

State: fixed.

Found by a model testing the transaction protocol. With no fault, one client set a field and got V1, and then another set a second field and got V2 < V1.
The item kept V1, so `RequireVersion(V1)` passed and deleted a write that its caller had never seen: 20 to 24 of 100 trials on 120 quiet shards.

## Cause

An item's version is its largest commitTs. C2 refreshed only the versions that overlap the write, so the key's shard could reply to the second Prepare before
it had learned the first commitTs from a faster clock.

## Fix

C2 covers every version of a written key. Let A be committed before B is submitted, and let both write one key. A's version was acknowledged before B's Prepare arrived.
Before that Prepare replies, its agent has learned A's commitTs, or has issued it, or has a clock at or above A's maxCommitTs. So B commits above A, and changes the version.

The third case keeps other fields writable while a status shard is cut off. Waiting for the clock instead would take 1.5 s, and up to 24 s for a late attempt.
A version that hashes the set of writes needs no query, but a commit could not return it, and it changes the stored format.

Costs:

- A field write waits for one status query if an earlier version of the key is still undecided after its CAS, as a counter addition does.
- When a status shard becomes unreachable, field writes of a key with one of its versions wait once for 0.5 s. The clock then moves by the rest of the commit window,
  usually 1 s as in a takeover, and some attempts in progress are repeated.

## The same kind of mistake

A Prepare replied with the maxCommitTs of its last guard. Each added version moves the clock by a tick, so an earlier guard ended a few ticks below the promised bound.
No run showed a wrong answer from it. All guards of a Prepare now share one bound.

## Tests

`TestRaceWriteOfAnotherFieldChangesVersion`, its variant `DuringPartition`, and `TestEveryGuardCoversMaxCommitTsOfReply`. The oracle's check `write-order` covers writes of different names.
