# The caveats of the manual of 0.5.0 that concern sessions and reads

A model listed the manual's caveats under default settings. These have no journal file of their own. They were judged by reading, and none was reproduced.

| Caveat | Judgment |
|---|---|
| The board example can post after a removal whose record reached neither the browser nor the cluster. | No fix is possible. The post's request and the cluster are the same as if the removal had never been sent. |
| A closure under a committed ID succeeds, whatever it would write. | No fix is possible. The retry reads the state after its first commit, so its writes may rightly differ. Comparing them would refuse correct retries. |
| All absent keys have one version. | No wrong answer: the key is absent both at the read and at the commit, so the transaction is serializable. A version for each deletion would need tombstones that are never collected. |
| An empty `fields` list returns the whole item. | Protobuf encodes an empty list as none, and JSON encoders write none as an empty list. A refusal would fail correct programs. The TypeScript client, which can tell, refuses it. |
| A stream of `connect-es/` without a header gets tokens without evidence. | The coordinator cannot distinguish it from the TypeScript client of 0.3.0, which fails a committed call on a longer token. |
| Pages and key scans are no snapshot. | Each is a separate read. A closure reads all pages of an item in one snapshot. A snapshot across calls would be a new feature. |
| The session keeps only 4,096 reported aborts. | They only add IDs to the error of a retry, which fails without them too. |
| After `accept-loss`, a removal can be lost while the card survives. | The operator has declared that the only copies are gone, and no record says which keys a lost write had. |
| Its ID then still settles as committed. | [Fixed later](bug-lost-id-settles-as-committed.md). |
| Running clients read without their own lost commit after `accept-loss --store`. | [Fixed later](bug-same-id-restore-keeps-sessions.md), unless [the shard that answered the session last is intact](bug-token-misses-loss-of-other-shard.md). |
