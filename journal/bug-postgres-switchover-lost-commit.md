# A replaced PostgreSQL primary served reads

State: fixed.

Found by a model testing the connectors to outside stores. In a planned switchover, agents wrote to the new primary and read from the
old one. Reads showed a card with the old access list, and 2 of 17,269 acknowledged commits lost one of their two keys.

## Cause

One pool held connections to both hosts. Only a write fails on a read-only server, and that closed only its own connection.
A failover has the same fault without the read-only setting: a primary whose synchronous standby was promoted cannot commit, but it
answers reads, scans and mismatches. An agent that reached it passed ownership checks for 3 s, and its successor began after 1.2 s.

## Fix

1. Every call but a relaxed read ends its transaction with the statement `confirm`. It fails on a read-only server. With synchronous
   standbys it writes a row, so the commit waits for them. An acknowledgment shows that no standby was promoted when the call began,
   so the server had every acknowledged write. It follows the reads, so all that they saw is replicated too.
2. A relaxed read must only not precede a result that the store has delivered. So each session belongs to a generation, which changes
   when a session has committed on another server, and a result of an earlier generation is discarded. The generation changes by CAS
   from the value read before that commit, so a delayed session of the old server cannot bring it back.
3. The first commit of a session is part of the choice of the host, so a primary that cannot commit is passed over.
4. A commit whose wait for the standby was canceled reports success with a warning. It now has an unknown outcome.

A check of `transaction_read_only` alone fixes only the planned switchover. A generation alone misses an agent that opens no new connection.

**Cost:** with synchronous standbys, an ownership check takes a replicated commit in place of a round trip, and reads stop at once
with the standby, not after 3 s. The table has up to 1,024 rows with negative shard numbers.

etcd confirms every read with a quorum. The client of the bundled store already discards the replies of an earlier route.

## Tests

`TestReplacedPrimaryServesNoRead`, `TestResultFromAnEarlierPrimaryIsDiscarded` and `TestCanceledWaitForTheStandbyIsNoAcknowledgment` in `kv/postgres`.

The reproduction makes 20 switchovers on real processes in 4 minutes. It has passed 27 more runs, at most 15 of them in a row, and lost none of 504,815
commits in their 540 switchovers. Six other runs ended with a setup error and no loss: in three a new standby did not start within 60 s on an overloaded host,
and in three the executable was replaced during the run.

At 0ec596a, both reproductions then passed 60 runs in a row, with 1,500 switchovers in all.
