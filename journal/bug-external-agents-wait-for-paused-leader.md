# External agents waited for a paused leader of the bundled store

State: fixed.

Found by a model testing the connectors to outside stores. The keys of a paused storage node were unreadable for 3 to 4 s, although it was
replaced after 0.6 s. A request waited until the transport declared the node dead.

A request with no reply after 0.3 s now probes the other replicas with a read, and moves to one that completes it. The same run then took 0.7 s.

Test: `TestRequestLeavesALeaderThatDoesNotAnswer` in `internal/server/remotestore`.
