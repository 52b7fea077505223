# An overload by many clients queued calls for over 2 s

State: fixed.

Found by `TestManySmallClientsDoNotOverloadTheCluster`, in 18 of 104 runs at 1e36a20. With 160 clients at twice the capacity of three nodes, the 90th percentile was up to 2.24 s, against a limit of 2 s.

**Cause.** During a sustained overload, a call should wait in its client for at most 100 ms. The expected wait assumes at least 100 replies per second from a node, but each of these clients got fewer than 10.
So calls joined queues in which they waited for a second.

**Fix.** The wait of the oldest call in the queue now counts too. It does not start the refusals: with that variant, `TestFewClientsOfSlowNodesAreNotRefused` failed in 2 of 6 runs.

**Cost.** None measured: as many calls are done.

**Tests.** That one, and `TestSheddingRefusesACallBehindOneThatHasWaitedTooLong`.
