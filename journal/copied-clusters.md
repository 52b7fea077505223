# Copied clusters and nodes that run twice

## Problem

Add three nodes, stop the cluster, copy all files, change every address in the copy's `cluster.yaml`, start both, and write to the
copy: 30 of 60 keys changed in the original. The addresses of added nodes are only in the placement table, and the certificates are the same.

The same cause had three more effects:

- A node uses a connection that a peer has dialled as its route to that peer. A copy could thus receive the original's Raft messages.
- A Raft session fenced only incarnations that had ended. Two live processes of one node could alternate, and the one that returned voted
  with a log that lacked the other's acknowledgments.
- A client whose seed was a copied node received the original's addresses.

## Options

| Option | Result |
|---|---|
| A random ID in each data directory | It is copied too. |
| Bind a directory to a machine ID or an inode | Clones keep the first, and a legitimate move changes both. |
| Refuse every address that differs from the table | Breaks address translation, a change from IP addresses to names, and the recovery of a lost majority on new hosts, when the table cannot change. |
| Send only on connections that the node has dialled | Doubles the connections, and the copy's tables and gossip still arrive. |
| Dial the peer's address back, and compare a random process ID | Finds duplicates and accepts aliases. It proves nothing while the original is down, as when both clusters start together. |
| Compare hashes of the first three nodes' addresses | Works while the original is down, but mistakes aliases for a copy. |

The handshake uses the last two together. A connection between nodes costs one more TLS handshake, and a request costs nothing. A client names
a node that it has reached, and the next node dials that one back only if a hash differs. The client's own addresses are not compared, since
they may be translated.

A node that does not answer at its address is accepted if one member's hash matches. That is a node that has moved, or a copy whose original is down, and
both are a restart with a possibly old disk. If the original was only paused, safety does not rest on addresses: a Raft session refuses to
change to an incarnation that has already exchanged reports with this node, and that incarnation must recover again.

A wrong guess: that this rule stops only the duplicate. If the peer has restarted meanwhile, the two sides are symmetric, and both recover again.

The first version let any equal hash admit a client. A model's review found that a copy keeps the address of a removed node, which disabled the check.

## Tests

`go test ./internal/cluster/placement/placementtest -run 'Cop|Twice'` runs the cases on real processes. `identity_test.go` in the transport and
`session_test.go` in the store cover the orders of events.
