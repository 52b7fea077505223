# No client connected while the first name server was silent

State: fixed.

- **Found** by a model testing the network: 0 of 5 commits in 65 s.
- **Cause.** The timeouts of dials, probes and seed requests (1 to 3 s) covered the lookup. Each ended before the resolver asked the second server after 5 s, and the next began again.
- **Fix.** A lookup that times out is repeated in the background without that limit, and all dials use its result for 30 s. The cost is that a change of the name can go unnoticed for that time while lookups are slow.
- **Tests.** `TestLookupThatOutlastsEachDialCompletes`.
