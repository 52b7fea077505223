# The creation of a cluster could exclude the only etcd member

State: fixed.

- **Found by** a model running the store tests with `-race` on a loaded host.
- **Symptom.** "initialize the store: ... it lacks the keys under the prefix", in 2 of 2 such runs.
- **Cause.** The first probe that found the lease set `homeID` before it replaced the member's state, which still said that the lease was missing.
- **Fix.** The probe stores the state first. It costs nothing.
- **Test.** `TestCheckedLoadWithFaultsOfAgentsAndServers`, by timing only.
