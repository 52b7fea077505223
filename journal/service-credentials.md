# Service credentials

The rules are A1 to A5 of [access.md](../docs/internals/access.md).

## The problem

A review by a model gave a search service its own coordinator and API token. That token deleted an access list, and nothing was logged. All Go clients shared one certificate, which could also list the keys of every feed.
A read-hot key that used half a core appeared nowhere in `status`, and no metric named a caller.

## Where the rights are stored

| Option | Why not |
|---|---|
| In the certificate, with a revocation file on each node | Revocation would be a copy to 400 hosts, and an API token has no certificate. |
| In an ordinary key, which nodes read under a lease | One cut-off shard would stop every service after 10 s, and the promise would depend on clocks. |
| In every shard record, as the catalog of feeds | It would work with outside stores. But a revocation needs every shard, nothing completes an interrupted one, and coordinators would need another way to learn tokens. |
| **In the placement table** | Chosen. It is changed by one CAS, spreads between neighbors at once, survives on every disk, and coordinators already follow it. |

The costs: a change needs shard 0, and clusters with an outside store have no table to change, so they have no service credentials.

## How a node learns the identity

A secret in each message would let coordinators pass unauthenticated calls to the nodes, and cost a hash per request. So a library client has a certificate, and a coordinator is trusted to name its caller.

A relay does not decode what it forwards. My first idea was to append the ID field to the encoded body, since the last value of a protobuf field wins. A client could swallow those bytes with a truncated field of its own, so the ID is in the envelope.

A certificate has the random ID and not only the name. Otherwise adding a revoked name again would revive the leaked key.

## The argument

The claim: a holder of a credential learns nothing of an unreadable key's item, and changes no unwritable key.

1. **Every request is checked under the right ID.** A client's frames reach an agent directly or through a relay, and both paths replace the ID before the check. A client cannot send a later hop, a reply, or a frame of the store, Raft, gossip or admin channels,
   as before. A coordinator attaches the ID to the context of the HTTP request, from which all its calls derive. By U2, every node has this release before the first credential exists; an earlier one also refuses the certificate's name.
2. **Only Read, Prepare, key scans and the requests of feeds return or test items.** Each names its keys, or a prefix that the agent verifies or applies. Referenced keys and the conditions of a read are Reads. A bounded addition is a condition.
3. **Writing implies reading.** A refusal for an overflow or a full item would otherwise reveal a counter or a size by binary search.
4. **Only a Prepare creates a version,** so a Commit can apply only permitted writes. If one shard denies its Prepare, the library retracts the others. A client that commits anyway has written only keys that it may write.
5. **Another attempt cannot be decided at a key.** A Resolve is believed without the status shard, so a forged one could drop a committed write. It needs the attempt's random 64-bit nonce.
   **Feeds returned that nonce.** A consumer of `card/` could have retracted the same transaction's removal of a member on a shard that had not resolved it yet. Segments now store only the ID. Votes are denied.
6. **Settle needs the ID,** of which about 60 bits are random. Feeds show only committed IDs, whose outcome no request changes.

## What it does not cover

- **Availability.** A certificate lets its holder send the internal protocol. It can hold locks on readable keys, pin a feed's snapshots, or advance the logical clocks. API tokens cannot do the last.
- **A guess of a whole transaction.** Whoever knows a committed ID can compare a guess with its digest. That needs every condition and write exactly.
- **Metadata.** Certificate holders, also revoked ones, can fetch the placement table with all names and prefixes. Every credential can list the feeds.
- **A revoked subscription** gets invalidations, which have no data, until its first failed read or renewal, or for its lease of 30 s.
- **A node that no other node reaches** does not learn a revocation, but then leads no shard. A group of nodes that is cut off from shard 0 can serve its shards with the old table. `revoke` fails while such a node answers it, and lists those that do not.

## Load and cost

The check is in the node, before the agent, so it also counts the load: four counters per credential, and a sample of one in 16 read keys for the hot ones. The agents are unchanged except for the feed's prefix.
`BenchmarkAuthorizeRead` takes 63 to 70 ns per request on a busy host, with or without a credential.

On an idle machine of 32 cores, `boards` at 60,000/s ran five times with and without the change. Two runs without it and one with it were overloaded by their host. The others made 2,647 to 2,705 transactions per core-second without it,
and 2,552 to 2,656 with it: the medians differ by 2.2%, with overlapping ranges. A profile of a node had none of its 401 samples in the check. But the new field had moved `Message` from 176 bytes to the size class of 192, which a reordering of its fields has since undone.
Twelve pairs on a host with a load of 100 decide nothing: 2,026 to 2,808 without the check, and 1,855 to 2,590 with it, where one or more runs were overloaded.

On the idle machine, 35bd9a34 then ran `boards` at 25,000/s with and without the call of the check, in eight alternating, checked runs of 5 s. It made 2,132 (2,063 to 2,226) against 2,159 (2,065 to 2,241) transactions per core-second.
The medians differ by 1.3%, which is within the target of 2%, and within the noise. The clients had the default certificate.

On real processes, a node was paused during `revoke`. The command took 3 s and named it, and six scans right after its return were all denied.

## Imports, and a denied probe

`import --credential` needs a progress item, whose key begins with a zero byte that no `--write` argument can hold. A right to all progress items would let one service move another's position, and so skip its lines.
A progress item under the service's own prefix would appear in its feeds and scans. So the key has the credential's name, and only that credential gets it. The import of an export still needs `client.key`, because it expires the IDs of all clients.

A read with a revoked certificate timed out in [10 of 40 restarts](review-of-backups-and-references.md). The restart had marked its shard down, and only a result marked it up, which a denied probe never gets.
A denial now resumes the parked requests too. That changes only when requests are sent, and each gets its own denial.
