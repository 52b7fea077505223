# One slow client blocked the large reads of all others

State: fixed.

Found by a model testing the network. A client with 20 Mbit/s repeated a read of 30 MiB, and after 35 s every large read of a fast client was refused.

Its replies filled the node's whole limit for large messages, after which each other connection could queue only one.

At the limit, a connection is now refused only if it holds more than an equal share. Replies also [expire](bug-large-reads-never-recover.md), and the error
includes the node's reason. The same rule covers a client's large Prepares to one slow node.

**Cost:** if n connections become slow one after another, they can hold up to 1 + 1/2 + ... + 1/n times the limit. Direct replies share their values with the caches.

Test: `TestSlowConnectionCausesNoRefusalOnAnother` in `internal/network/transport`.
